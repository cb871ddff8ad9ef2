// Polls the allocator and draws the fleet. Server strings reach the page only as text nodes.
const POLL_INTERVAL_MS = 1000;
const MAX_ALLOCATION_ROWS = 25;
const MAX_LOG_ROWS = 10;
const RATE_HISTORY_LENGTH = 120;
const ACCENT_COLOR = "#2f7de1";

let fleet = null;
let blockOwners = new Map();
let lastSwitchIds = new Map();
const completedMoves = [];
const rateHistory = [];

const getElement = (id) => document.getElementById(id);
const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatTime = (unixMs) => new Date(Number(unixMs)).toLocaleTimeString("en-GB");
const formatId = (id) => BigInt(id).toString(16).padStart(16, "0");
const formatState = (state) => state.split("_").pop().toLowerCase();
const formatOwner = (allocation) => `${allocation.tenant}/${allocation.spec.name || formatId(allocation.id)}`;
const sumValues = (items, getValue) => items.reduce((total, item) => total + Number(getValue(item)), 0);
const countWords = (allocation) => sumValues(allocation.spec.tables, (table) => table.row_count * table.array_count);
const listSwitches = () => fleet.status.cells.flatMap((cell) => cell.switches);
const getSelectedSwitchId = () => Number(location.hash.slice(1)) || listSwitches()[0]?.spec.id;
// The golden angle separates the hues of consecutive IDs.
const getColor = (allocation) => `hsl(${Number(BigInt(allocation.id) % 3600n) * 137.5} 60% 55%)`;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const content = rows.length ? [createRow("th", headings), ...rows.map((row) => createRow("td", row))] : [createRow("th", ["None"])];
  getElement(id).replaceChildren(...content);
}

// `fractions` are bar heights from 0 to 1, drawn in `slotCount` slots.
function drawBars(canvas, fractions, slotCount, gap) {
  const context = canvas.getContext("2d");
  const width = canvas.width / slotCount;
  context.clearRect(0, 0, canvas.width, canvas.height);
  fractions.forEach((fraction, index) => {
    context.fillStyle = "#8882";
    context.fillRect(index * width, 0, width - gap, canvas.height);
    context.fillStyle = ACCENT_COLOR;
    context.fillRect(index * width, canvas.height, width - gap, -fraction * canvas.height);
  });
}

function showProblems(problems) {
  getElement("problem").textContent = problems.join("\n");
  getElement("problem").hidden = problems.length === 0;
}

function drawSummary() {
  const switches = listSwitches();
  const capacity = switches.length * fleet.stage_count * fleet.stage_words;
  const rate = sumValues(switches, (entry) => entry.packets_per_s);
  const allocations = fleet.list.allocations;
  const figures = {
    "Switches up": `${switches.filter((entry) => entry.state === "SWITCH_STATE_UP").length} / ${switches.length}`,
    "Tenants": fleet.list.complete ? new Set(allocations.map((entry) => entry.tenant)).size : "unknown",
    "Memory in use": `${Math.round((100 * sumValues(switches, (entry) => fleet.block_words * sumValues(entry.used_blocks, Number))) / (capacity || 1))}%`,
    "Queued requests": sumValues(fleet.status.cells, (cell) => cell.queued_request_count),
    "Capsules/s": formatCount(rate),
  };
  getElement("summary").replaceChildren(...Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
  rateHistory.push(rate);
  rateHistory.splice(0, rateHistory.length - RATE_HISTORY_LENGTH);
  const peak = Math.max(...rateHistory, 1);
  drawBars(getElement("rate-history"), rateHistory.map((value) => value / peak), RATE_HISTORY_LENGTH, 0);
  showProblems(fleet.status.cells.flatMap((cell) => {
    if (cell.leader_id === undefined) return `Cell ${cell.cell} has no leader. Its switches keep serving, but are not shown.`;
    return cell.halt_reason ? `Cell ${cell.cell} is halted: ${cell.halt_reason}` : [];
  }));
}

function createSwitchTile(entry, selectedId) {
  const state = entry.draining && entry.state === "SWITCH_STATE_UP" ? "draining" : formatState(entry.state);
  const canvas = createElement("canvas", { width: 120, height: 20 });
  drawBars(canvas, entry.used_blocks.map((count) => (count * fleet.block_words) / fleet.stage_words), fleet.stage_count, 1);
  const className = `switch ${state}${entry.spec.id === selectedId ? " selected" : ""}`;
  const note = state === "up" ? `${formatCount(entry.packets_per_s)}/s` : state;
  return createElement("a", { className, href: `#${entry.spec.id}`, id: `switch-${entry.spec.id}` },
    `#${entry.spec.id}`, createElement("span", {}, note), canvas);
}

function drawRacks() {
  const selectedId = getSelectedSwitchId();
  const focusedId = document.activeElement.id;
  const racks = [...Map.groupBy(listSwitches(), (entry) => entry.spec.rack)].sort((left, right) => left[0] - right[0]);
  getElement("racks").replaceChildren(...racks.map(([rack, switches]) =>
    createElement("div", {}, createElement("h3", {}, `Rack ${rack}`), ...switches.map((entry) => createSwitchTile(entry, selectedId)))));
  if (focusedId.startsWith("switch-")) getElement(focusedId)?.focus({ preventScroll: true });
}

function drawAllocations() {
  const filter = getElement("filter").value.toLowerCase();
  const matches = fleet.list.allocations
    .filter((entry) => `${formatOwner(entry)} ${formatId(entry.id)}`.toLowerCase().includes(filter))
    .sort((left, right) => right.packets_per_s - left.packets_per_s);
  const shown = matches.slice(0, MAX_ALLOCATION_ROWS);
  getElement("allocation-count").textContent = `${shown.length} of ${matches.length}, busiest first`;
  fillTable("allocations", ["Tenant", "Name", "ID", "State", "Switch", "Words", "Epoch", "Capsules/s"], shown.map((entry) => [
    entry.tenant, entry.spec.name, formatId(entry.id), formatState(entry.state),
    entry.switch_id ? createElement("a", { href: `#${entry.switch_id}` }, `#${entry.switch_id}`) : "none",
    formatCount(countWords(entry)), entry.epoch, formatCount(entry.packets_per_s),
  ]));
}

// Most moves finish between two polls, so a new switch in the same epoch also counts as one.
function drawMoves() {
  const getKey = (entry) => `${entry.id}/${entry.epoch}`;
  const formatMove = (time, entry, source, destination) => [time, formatOwner(entry), `#${source} → #${destination}`, formatCount(countWords(entry))];
  const allocations = fleet.list.allocations;
  for (const entry of allocations) {
    const source = lastSwitchIds.get(getKey(entry));
    if (source && entry.switch_id && source !== entry.switch_id) {
      completedMoves.unshift(formatMove(formatTime(Date.now()), entry, source, entry.switch_id));
    }
  }
  completedMoves.splice(MAX_LOG_ROWS);
  lastSwitchIds = new Map(allocations.filter((entry) => entry.state !== "ALLOCATION_STATE_LOST").map((entry) => [getKey(entry), entry.switch_id]));
  const activeMoves = allocations.filter((entry) => entry.move_destination_switch_id)
    .map((entry) => formatMove("in progress", entry, entry.switch_id, entry.move_destination_switch_id));
  fillTable("moves", ["Time", "Allocation", "Switches", "Words"], [...activeMoves, ...completedMoves].slice(0, MAX_LOG_ROWS));
}

function drawEvents() {
  const events = fleet.status.cells.flatMap((cell) => cell.recent_events).sort((left, right) => left.unix_time_ms - right.unix_time_ms);
  fillTable("events", ["Time", "Event"], events.slice(-MAX_LOG_ROWS).reverse().map((event) => [formatTime(event.unix_time_ms), event.description]));
}

async function fetchJson(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function drawMemoryMap() {
  const switchId = getSelectedSwitchId();
  const allocations = switchId ? (await fetchJson(`api/switches/${switchId}`)).allocations : [];
  if (switchId !== getSelectedSwitchId()) return;
  const canvas = getElement("memory-map");
  const context = canvas.getContext("2d");
  const blocksPerStage = fleet.stage_words / fleet.block_words;
  const width = canvas.width / blocksPerStage;
  const height = canvas.height / fleet.stage_count;
  context.clearRect(0, 0, canvas.width, canvas.height);
  blockOwners = new Map();
  getElement("map-legend").replaceChildren(...allocations.map((allocation) => {
    context.fillStyle = getColor(allocation);
    allocation.layout?.arrays.forEach(({ blocks }, array) => blocks.forEach((block) => {
      blockOwners.set(block, `${formatOwner(allocation)}, array ${array}`);
      context.fillRect((block % blocksPerStage) * width, Math.floor(block / blocksPerStage) * height, width, height - 2);
    }));
    const item = createElement("li", {}, formatOwner(allocation));
    item.style.borderColor = context.fillStyle;
    return item;
  }));
  getElement("map-title").textContent = switchId ? `Memory map of switch ${switchId}` : "Memory map";
}

function describeBlock(event) {
  const blocksPerStage = fleet.stage_words / fleet.block_words;
  const stage = Math.floor((event.offsetY / event.target.clientHeight) * fleet.stage_count);
  const index = Math.floor((event.offsetX / event.target.clientWidth) * blocksPerStage);
  getElement("map-detail").textContent = `Stage ${stage}, block ${index}: ${blockOwners.get(stage * blocksPerStage + index) ?? "free"}`;
}

function showFetchError(error) {
  showProblems([`The allocator did not answer, so this page is out of date: ${error.message}`]);
}

async function pollFleet() {
  try {
    fleet = await fetchJson("api/fleet");
    for (const draw of [drawSummary, drawRacks, drawAllocations, drawMoves, drawEvents]) draw();
    await drawMemoryMap();
  } catch (error) {
    showFetchError(error);
  }
  setTimeout(pollFleet, POLL_INTERVAL_MS);
}

getElement("filter").addEventListener("input", () => fleet && drawAllocations());
getElement("memory-map").addEventListener("mousemove", (event) => fleet && describeBlock(event));
addEventListener("hashchange", () => {
  if (!fleet) return;
  drawRacks();
  drawMemoryMap().catch(showFetchError);
});
pollFleet();
