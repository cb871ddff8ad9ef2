// Polls the allocator and draws the fleet. The allocator computes every figure and alarm.
import { createElement, fillTable, formatCount, formatTime, getElement, getSeverity, setText, updateChildren } from "./elements.js";
import { PagedTable } from "./table.js";
import { drawTenant, getSelectedTenant, hideFormerTenant } from "./tenant.js";

const POLL_INTERVAL_MS = 1000;
const SILENCE_TIMEOUT_MS = 4000;
const FETCH_TIMEOUT_MS = 10000;
const RATE_HISTORY_LENGTH = 120;
const ACCENT_COLOR = "#2f7de1";

let fleet = null;
let answerTimeMs = performance.now();
// When the oldest unanswered poll started. Null: the last poll was answered.
let unansweredTimeMs = null;
// Null while the memory map is unavailable.
let blockOwners = null;
// The stage and block index under the pointer. Null until the map has been pointed at.
let pointedBlock = null;
const rateHistory = [];
const pendingLoaders = new Set();

const formatId = (id) => BigInt(id).toString(16).padStart(16, "0");
const formatOwner = (allocation) => `${allocation.tenant}/${allocation.spec.name || formatId(allocation.id)}`;
const getSelectedSwitchId = () => Number(location.hash.slice(1)) || (fleet.switches[0]?.id ?? 0);
const isSelectedSwitchAbsent = () => fleet.health.is_complete && !fleet.switches.some(({ id }) => id === getSelectedSwitchId());
// The golden angle separates the hues of consecutive IDs.
const getColor = (allocation) => `hsl(${Number(BigInt(allocation.id) % 3600n) * 137.5} 60% 55%)`;

// `fractions` are bar heights from 0 to 1, drawn in `slotCount` slots. Null leaves a gap.
function drawBars(canvas, fractions, slotCount, gap) {
  if (canvas.dataset.fractions === String(fractions)) return;
  canvas.dataset.fractions = fractions;
  const context = canvas.getContext("2d");
  const width = canvas.width / slotCount;
  context.clearRect(0, 0, canvas.width, canvas.height);
  fractions.forEach((fraction, index) => {
    if (fraction === null) return;
    context.fillStyle = "#8882";
    context.fillRect(index * width, 0, width - gap, canvas.height);
    context.fillStyle = ACCENT_COLOR;
    context.fillRect(index * width, canvas.height, width - gap, -fraction * canvas.height);
  });
}

// Also runs on a timer, because an allocator that hangs reports nothing.
function drawAlarms() {
  const isSilent = unansweredTimeMs !== null && performance.now() - unansweredTimeMs > SILENCE_TIMEOUT_MS;
  const isStale = isSilent || Boolean(fleet?.health.is_stale);
  const alarms = [...fleet?.health.alarms ?? []];
  if (isSilent) alarms.unshift({ is_fault: true, description: "This allocator does not answer, so the page is out of date. Open the page of another allocator." });
  if (fleet && alarms.length === 0) alarms.push({ className: "", description: "No alarms" });
  updateChildren(getElement("alarms"), "p", alarms, (element, alarm) => {
    element.className = alarm.className ?? (alarm.is_fault ? "fault" : "warning");
    setText(element, alarm.description);
  });
  document.body.classList.toggle("stale", isStale);
  setText(document.querySelector("title"), `${alarms.some((alarm) => alarm.is_fault) ? "Fault: " : ""}Capsule fleet`);
  if (!fleet) return;
  const ageS = Math.round((Number(fleet.health.data_age_ms) + performance.now() - answerTimeMs) / 1000);
  setText(getElement("data-age"), fleet.health.is_complete ? `${isStale ? "Stale: data" : "Data"} from ${ageS} s ago` : "Incomplete data");
}

function drawSummary() {
  const { health, packets_per_s } = fleet;
  const { switch_count, up_switch_count, utilization } = health.switches;
  const figures = {
    "Switches up": `${up_switch_count} / ${switch_count}`,
    "Memory in use": utilization === undefined ? "-" : `${(Math.round(1000 * utilization) / 10).toFixed(1)}%`,
    "Tenants": fleet.tenant_count,
    "Allocations": health.allocation_count,
    "Lost": health.lost_allocation_count,
    "Queued": fleet.queued_request_count,
    "Throttled/s": formatCount(health.throttled_per_s),
    "Capsules/s": formatCount(packets_per_s),
  };
  const entries = Object.entries(figures).map(([name, value]) => [name, health.is_complete ? value : "unknown"]);
  entries.unshift(["Allocators up", `${health.up_allocator_count} / ${health.allocator_count}`]);
  updateChildren(getElement("summary"), "div", entries, (element, [name, value]) => {
    if (!element.firstChild) element.append(createElement("dt", {}, name), createElement("dd"));
    setText(element.lastChild, value);
  });
  rateHistory.push(health.is_stale ? null : packets_per_s);
  rateHistory.splice(0, rateHistory.length - RATE_HISTORY_LENGTH);
  const peak = Math.max(...rateHistory, 1);
  drawBars(getElement("rate-history"), rateHistory.map((value) => value && value / peak), RATE_HISTORY_LENGTH, 0);
}

function updateSwitchTile(tile, { id, condition, packets_per_s, used_blocks }) {
  if (!tile.firstChild) tile.append(createElement("b"), createElement("span"), createElement("canvas", { width: 120, height: 20 }));
  const [label, note, canvas] = tile.children;
  Object.assign(tile, { id: `switch-${id}`, href: `#${id}`, className: `switch ${getSeverity(condition)} ${id === getSelectedSwitchId() ? "selected" : ""}` });
  setText(label, `#${id}`);
  setText(note, condition === "up" ? `${formatCount(packets_per_s)}/s` : condition.replace("drain_", ""));
  drawBars(canvas, used_blocks.map((count) => count / fleet.blocks_per_stage), fleet.stage_count, 1);
}

function drawRacks() {
  const racks = [...Map.groupBy(fleet.switches, (entry) => entry.rack)].sort((left, right) => left[0] - right[0]);
  updateChildren(getElement("racks"), "div", racks, (element, [rack, switches]) => {
    if (!element.firstChild) element.append(createElement("h3"), createElement("div"));
    setText(element.firstChild, `Rack ${rack}`);
    updateChildren(element.lastChild, "a", switches, updateSwitchTile);
  });
}

function drawFleet(answer) {
  fleet = answer;
  answerTimeMs = performance.now();
  unansweredTimeMs = null;
  for (const drawPart of [drawAlarms, drawSummary, drawRacks]) drawPart();
  fillTable("moves", fleet.moves.map((move) =>
    [move.unix_time_ms ? formatTime(move.unix_time_ms) : "in progress", `${move.tenant}/${move.name}`, `#${move.source} → #${move.destination}`]));
  fillTable("events", fleet.events.map((event) => [formatTime(event.unix_time_ms), event.description]));
}

// Without `answer` the map is unavailable.
function drawMemoryMap(answer) {
  const allocations = answer?.allocations ?? [];
  const canvas = getElement("memory-map");
  const context = canvas.getContext("2d");
  const width = canvas.width / fleet.blocks_per_stage;
  const height = canvas.height / fleet.stage_count;
  context.clearRect(0, 0, canvas.width, canvas.height);
  blockOwners = answer ? new Map() : null;
  updateChildren(getElement("map-legend"), "li", allocations, (item, allocation) => {
    context.fillStyle = item.style.borderColor = getColor(allocation);
    setText(item, formatOwner(allocation));
    allocation.layout?.arrays.forEach(({ blocks }, array) => {
      const owner = `${formatOwner(allocation)}, array ${array}`;
      for (const block of blocks) {
        blockOwners.set(block, owner);
        context.fillRect((block % fleet.blocks_per_stage) * width, Math.floor(block / fleet.blocks_per_stage) * height, width, height - 2);
      }
    });
  });
  const switchId = getSelectedSwitchId();
  setText(getElement("map-title"), isSelectedSwitchAbsent() ? `Switch ${switchId} does not exist` : `Memory map of switch ${switchId}${answer ? "" : " is unavailable"}`);
  describePointedBlock();
}

function describePointedBlock() {
  if (!pointedBlock) return;
  const [stage, index] = pointedBlock;
  const owner = blockOwners ? blockOwners.get(stage * fleet.blocks_per_stage + index) ?? "free" : "unknown";
  setText(getElement("map-detail"), `Stage ${stage}, block ${index}: ${owner}`);
}

// `onFailure` gets the HTTP status, if there is one. Drops the answer if `getPath` has changed meanwhile, because another request has then started.
async function loadDocument(getPath, onAnswer, onFailure = () => {}) {
  const path = getPath();
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) }).catch(() => null);
  const answer = response?.ok ? await response.json().catch(() => null) : null;
  if (path !== getPath()) return;
  if (answer) onAnswer(answer);
  else onFailure(response?.status);
}

const loadMemoryMap = async () => isSelectedSwitchAbsent() ? drawMemoryMap() : loadDocument(() => `api/switches/${getSelectedSwitchId()}`, drawMemoryMap, () => drawMemoryMap());

async function loadTenant() {
  hideFormerTenant();
  if (getSelectedTenant() === null) return;
  await loadDocument(() => `api/tenant?${new URLSearchParams({ name: getSelectedTenant() })}`, drawTenant,
    (status) => drawTenant(null, status === 404 ? "is unknown" : "cannot be read from this allocator"));
}

function createTableLoader(name, columns) {
  const loadTable = () => loadDocument(() => table.getPath(), (page) => table.drawPage(page, fleet?.health.is_complete));
  const table = new PagedTable(name, columns, loadTable);
  return loadTable;
}

const loadTenants = createTableLoader("tenants",
  ["tenant", "state", "allocation_count", "word_count", "packets_per_s", "throttled_per_s", "lost_count", "loss_count", "capsule_count", "word_hours"]);
const loadAllocations = createTableLoader("allocations",
  ["tenant", "name", "id", "state", "switch_id", "word_count", "packets_per_s", "throttled_per_s", "loss_count"]);

async function pollFleet() {
  try {
    unansweredTimeMs ??= performance.now();
    await loadDocument(() => "api/fleet", drawFleet);
    if (unansweredTimeMs !== null || document.hidden) return;
    // The next poll does not wait for these, because the memory map needs a quorum.
    for (const load of [loadTenants, loadAllocations, loadMemoryMap, loadTenant]) {
      if (pendingLoaders.has(load)) continue;
      pendingLoaders.add(load);
      load().finally(() => pendingLoaders.delete(load));
    }
  } finally {
    setTimeout(pollFleet, POLL_INTERVAL_MS);
  }
}

getElement("memory-map").addEventListener("mousemove", ({ offsetX, offsetY, target }) => {
  if (!fleet) return;
  pointedBlock = [offsetY / target.clientHeight * fleet.stage_count, offsetX / target.clientWidth * fleet.blocks_per_stage].map(Math.floor);
  describePointedBlock();
});
addEventListener("hashchange", () => {
  if (!fleet) return;
  drawRacks();
  loadMemoryMap();
});
// A tenant's link keeps the filter, the order and the selected switch.
addEventListener("click", (event) => {
  if (!event.target.matches("a.tenant") || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  history.pushState(null, "", `${location.pathname}${event.target.search}${location.hash}`);
  loadTenant().then(() => getElement("tenant").scrollIntoView({ block: "nearest" }));
});
addEventListener("popstate", loadTenant);
setInterval(drawAlarms, POLL_INTERVAL_MS);
pollFleet();
