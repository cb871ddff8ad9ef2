// A table that the allocator filters, sorts and pages.
import { createElement, formatCount, getElement, getSeverity, setText, updateChildren } from "./elements.js";

const TEXT_COLUMNS = { tenant: "Tenant", name: "Name", id: "ID", state: "State", switch_id: "Switch" };
const NUMBER_COLUMNS = {
  allocation_count: "Allocations", word_count: "Words", packets_per_s: "Capsules/s", throttled_per_s: "Throttled/s",
  lost_count: "Lost now", loss_count: "Losses", capsule_count: "Capsules", word_hours: "Word-hours",
};

function updateTenantCell(cell, name) {
  updateChildren(cell, "a", [name], (link) => {
    Object.assign(link, { className: "tenant", href: `?${new URLSearchParams({ tenant: name })}` });
    setText(link, name);
  });
}

function updateCell(cell, column, value) {
  if (column === "tenant" && cell.closest("tbody")) return updateTenantCell(cell, value);
  const isNumber = column in NUMBER_COLUMNS;
  cell.className = isNumber ? "number" : column === "state" ? getSeverity(value) : "";
  if (column !== "switch_id") return setText(cell, isNumber && (typeof value === "number" || (value === null && column.endsWith("_per_s"))) ? formatCount(value) : value ?? "");
  updateChildren(cell, "a", value ? [`#${value}`] : [], (link, fragment) => {
    link.href = fragment;
    setText(link, fragment);
  });
}

export class PagedTable {
  #sortColumn = "packets_per_s";
  #isDescending = true;
  #pageIndex = 0;

  // `name` is the ID of the section and the path in the API. `onChange` is called when the query changes.
  constructor(name, columns, onChange) {
    Object.assign(this, { name, columns });
    const createButton = (label, changeQuery) => createElement("button", { onclick() { changeQuery(); onChange(); } }, label);
    this.headings = columns.map((column) => createElement("th", { className: column in NUMBER_COLUMNS ? "number" : "" },
      createButton(TEXT_COLUMNS[column] ?? NUMBER_COLUMNS[column], () => this.#sortBy(column))));
    this.body = createElement("tbody");
    this.footer = createElement("tfoot");
    this.position = createElement("small");
    this.previousButton = createButton("Previous", () => { this.#pageIndex = Math.max(0, this.#pageIndex - 1); });
    this.nextButton = createButton("Next", () => { this.#pageIndex += 1; });
    getElement(name).append(
      createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...this.headings)), this.body, this.footer),
      createElement("nav", {}, this.position, this.previousButton, this.nextButton));
    getElement("filter").addEventListener("input", () => { this.#pageIndex = 0; onChange(); });
  }

  #sortBy(column) {
    this.#isDescending = column === this.#sortColumn ? !this.#isDescending : column in NUMBER_COLUMNS;
    this.#sortColumn = column;
    this.#pageIndex = 0;
  }

  #getOrder() {
    return this.#isDescending ? "descending" : "ascending";
  }

  getPath() {
    const query = { filter: getElement("filter").value.trim(), sort: this.#sortColumn, order: this.#getOrder(), page: this.#pageIndex };
    return `api/${this.name}?${new URLSearchParams(query)}`;
  }

  // `isComplete` is false until the allocator has read the fleet.
  drawPage(page, isComplete) {
    this.#pageIndex = page.page_index;
    const updateRow = (element, row) => updateChildren(element, "td", this.columns, (cell, column) => updateCell(cell, column, row[column]));
    this.columns.forEach((column, index) => { this.headings[index].ariaSort = column === this.#sortColumn ? this.#getOrder() : null; });
    updateChildren(this.body, "tr", page.rows, updateRow);
    updateChildren(this.footer, "tr", [isComplete ? { ...page.totals, tenant: `Total of ${page.row_count}` } : { tenant: "Total unknown" }], updateRow);
    setText(this.position, `Page ${page.page_index + 1} of ${page.page_count}`);
    this.previousButton.disabled = page.page_index === 0;
    this.nextButton.disabled = page.page_index + 1 === page.page_count;
  }
}
