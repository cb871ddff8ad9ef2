// The panel about one tenant, which the address names as ?tenant=NAME.
import { createElement, fillTable, formatTime, getElement, setText } from "./elements.js";

const formatInteger = new Intl.NumberFormat("en").format;
const getSeconds = (interval) => (interval.end_unix_ms - interval.start_unix_ms) / 1000;
const formatDelay = (delayUs) => delayUs ? `${formatInteger(delayUs)} µs` : "unknown";

let drawnName = null;

export const getSelectedTenant = () => new URLSearchParams(location.search).get("tenant");

// Each bar is as wide as its interval is long.
function drawChart(canvas, intervals, values) {
  const context = canvas.getContext("2d");
  context.clearRect(0, 0, canvas.width, canvas.height);
  if (intervals.length === 0) return;
  const startMs = intervals[0].start_unix_ms;
  const scale = canvas.width / (intervals.at(-1).end_unix_ms - startMs);
  const peak = Math.max(...values) || 1;
  context.fillStyle = getComputedStyle(canvas).color;
  intervals.forEach((interval, index) => context.fillRect(
    (interval.start_unix_ms - startMs) * scale, canvas.height, 1000 * getSeconds(interval) * scale, -canvas.height * values[index] / peak));
}

function drawSeries(id, label, intervals, values) {
  const element = getElement(`tenant-${id}`);
  if (!element.firstChild) element.append(createElement("p"), createElement("canvas", { width: 900, height: 36 }));
  setText(element.firstChild, label);
  drawChart(element.lastChild, intervals, values);
}

function drawActivity(intervals) {
  setText(getElement("tenant-period"), intervals.length === 0 ? "No history yet" :
    `From ${formatTime(intervals[0].start_unix_ms)} to ${formatTime(intervals.at(-1).end_unix_ms)}`);
  for (const [key, name] of Object.entries({ executed: "Executed", throttled: "Throttled", faulted: "Faulted" })) {
    const total = intervals.reduce((sum, interval) => sum + interval[key], 0);
    const rates = intervals.map((interval) => interval[key] / getSeconds(interval));
    const peakRate = Math.max(0, ...rates);
    const peak = total ? `, up to ${formatInteger(Math.ceil(peakRate))}/s from ${formatTime(intervals[rates.indexOf(peakRate)].start_unix_ms)}` : "";
    drawSeries(key, `${name}: ${intervals.length ? formatInteger(total) : "unknown"}${peak}`, intervals, rates);
  }
  const suspensions = intervals.filter((interval) => interval.is_suspended);
  getElement("tenant-suspension").hidden = suspensions.length === 0;
  if (suspensions.length > 0) {
    drawSeries("suspension", `Suspended between ${formatTime(suspensions[0].start_unix_ms)} and ${formatTime(suspensions.at(-1).end_unix_ms)}. ` +
      "Its capsules were dropped, and are not counted", intervals, intervals.map((interval) => Number(interval.is_suspended)));
  }
  const delays = intervals.map((interval) => interval.switch_delay_us);
  drawSeries("delay", `Highest p99 delay in its switches: ${formatDelay(Math.max(0, ...delays))}`, intervals, delays);
}

export function hideFormerTenant() {
  if (getSelectedTenant() !== drawnName) drawTenant(null, "is loading");
}

// Without `tenant`, the title ends with `absenceReason`.
export function drawTenant(tenant, absenceReason) {
  const name = drawnName = getSelectedTenant();
  getElement("tenant").hidden = name === null;
  getElement("tenant-details").hidden = !tenant;
  setText(getElement("tenant-title"), `Tenant ${name}${tenant ? "" : ` ${absenceReason}`}`);
  if (!tenant) return;
  setText(getElement("tenant-limits"), `Limit: ${formatInteger(tenant.max_packets_per_s)} capsules/s on each switch. ` +
    `Quota: ${tenant.quota_words ? `${formatInteger(tenant.quota_words)} words` : "none"}.`);
  drawActivity(tenant.intervals);
  const omittedCount = tenant.allocation_count - tenant.allocations.length;
  fillTable("tenant-stages", [
    ...tenant.allocations.map(({ name, switch_id, stages }) => [name, switch_id ? `switch ${switch_id}` : "no switch", stages && `stages ${stages}`]),
    ...omittedCount > 0 ? [[`and ${omittedCount} more`]] : []]);
  fillTable("tenant-losses", tenant.losses.map((loss) =>
    [loss.unix_time_ms ? formatTime(loss.unix_time_ms) : "unknown", loss.allocation, `epoch ${loss.epoch}`, loss.reason]));
}
