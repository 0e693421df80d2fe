// The selected job: its details and, for a recipient, its report.

import { buildJobPath, fetchJson, fetchResponse } from "./api.js";
import { createElement, createTable, formatCount, formatTime, replaceContent } from "./dom.js";
import { createStateBadge } from "./jobs.js";

const CHART_ROW_COUNT = 12;
const TABLE_ROW_COUNT = 1000;
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** The selected job's ID and what has been loaded for it. Both documents are immutable. */
let selection = {};

/** Groups the digits of an exact decimal without converting it to floating point. */
function formatAmount(amount) {
  return amount?.replace(/\B(?=(\d{3})+\.)/g, ",") ?? "–";
}

function createNote(text, className = "note") {
  return createElement(`p.${className}`, {}, text);
}

function renderDetails(job, specification, { banks }) {
  const summary = specification?.job;
  const isIncluded = (bank) => job.submitted_banks.includes(bank) || job.stale_banks.includes(bank);
  const fields = [
    ["Creator", summary?.creator],
    ["Recipients", summary?.recipients.join(", ")],
    ["Currency", summary?.currency],
    ["As of (UTC)", summary?.as_of && formatTime(summary.as_of)],
    ["Deadline (UTC)", formatTime(job.deadline_at)],
    ["Carried forward", job.stale_banks.join(", ")],
    [job.state === "collecting" ? "Waiting for" : "Absent", banks.filter((bank) => !isIncluded(bank)).join(", ")],
    ["Plan", job.plan_digest?.slice(0, 16)],
    ["Failure", job.failure],
  ];
  const createField = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  const list = createElement("dl", {}, fields.filter(([, value]) => value).map(createField));
  replaceContent("details", createElement("h2", {}, job.id, createStateBadge(job)), list);
}

function createChart(rows) {
  const totals = rows.map((row) => Number(row.total_exposure));
  const [lowest, highest] = [Math.min(0, ...totals), Math.max(0, ...totals)];
  const range = highest - lowest || 1;
  const bars = rows.flatMap((row, index) => {
    const total = totals[index];
    const variables = { start: (Math.min(0, total) - lowest) / range, length: Math.abs(total) / range };
    return [
      createElement("bdi", { title: row.counterparty_id }, row.name || row.counterparty_id),
      createElement(total < 0 ? "span.bar.negative" : "span.bar", { title: formatAmount(row.total_exposure), variables }),
      createElement("span.number", {}, COMPACT_FORMAT.format(total)),
    ];
  });
  return createElement("div.chart", {}, bars);
}

async function downloadCsv(id) {
  const response = await fetchResponse(buildJobPath(id, "result?format=csv&names=true"));
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${id}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

function createReport(id, { rows }) {
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      createElement("td.number.muted", {}, row.rank),
      createElement("td.text", { title: row.name }, row.name),
      createElement("td.text.muted", { title: row.counterparty_id }, row.counterparty_id),
      createElement("td.number", {}, formatAmount(row.total_exposure)),
    );
  const table = createTable([">Rank", "Name", "ID", ">Total exposure"], rows.slice(0, TABLE_ROW_COUNT).map(createRow));
  const error = createNote("", "error");
  const showError = ({ message }) => (error.textContent = `The export failed: ${message}.`);
  const onclick = () => downloadCsv(id).then(() => (error.textContent = ""), showError);
  const truncation = rows.length > TABLE_ROW_COUNT ? `; the first ${TABLE_ROW_COUNT} are shown` : "";
  const heading = createElement(
    "h2",
    {},
    "Largest combined exposures",
    createElement("small", {}, formatCount(rows.length, "row") + truncation),
    createElement("button.primary", { id: "export", type: "button", onclick }, "Export CSV"),
  );
  const chart = rows.some((row) => row.total_exposure === null)
    ? createNote("A bank receives the ranks without the totals.")
    : createChart(rows.slice(0, CHART_ROW_COUNT));
  return [heading, error, createElement("div.columns", {}, createElement("div.scroll", {}, table), chart)];
}

/** Returns the content of the report area. */
async function loadReport(job, specification, organization) {
  if (!specification.job.recipients.includes(organization.name)) {
    return [createNote(`${organization.name} is not a recipient of this job's result.`)];
  }
  if (!specification.report) {
    return [createNote("This job runs a user program. Fetch its outputs with “quorate job result” or the API.")];
  }
  return createReport(job.id, await fetchJson(buildJobPath(job.id, "result")));
}

/** Shows `job`. Each poll calls it, which also retries a failed download. */
export async function renderSelectedJob(job, organization) {
  if (selection.id !== job.id) {
    selection = { id: job.id };
    replaceContent("report");
  }
  const current = selection;
  document.getElementById("job").hidden = false;
  renderDetails(job, current.specification, organization);
  if (current.isLoading || current.hasReport) return;
  current.isLoading = true;
  let content = [];
  try {
    current.specification ??= await fetchJson(buildJobPath(job.id, "specification"));
    if (job.state === "finished") {
      content = await loadReport(job, current.specification, organization);
      current.hasReport = true;
    }
  } catch (error) {
    content = [createNote(`The job cannot be loaded: ${error.message}.`, "error")];
  }
  current.isLoading = false;
  if (current === selection) {
    renderDetails(job, current.specification, organization);
    replaceContent("report", ...content);
  }
}
