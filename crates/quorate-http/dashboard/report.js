// The selected job: its details and, for a recipient, its report.

import { buildJobPath, fetchJson, fetchResponse } from "./api.js";
import { MAX_LISTED_BANK_COUNT, listLateBanks, mergeBanks, renderBanks, summarizeBanks, summarizeStaleInputs } from "./banks.js";
import { createBadge, createElement, createJobLink, createTable, formatCount, formatTime, replaceContent } from "./dom.js";
import { loadDrillDown } from "./follow_ups.js";
import { createStateBadge, isAwaitingOpening } from "./jobs.js";
import { findCorrectingBank } from "./restatements.js";
import { getSeriesName, readFragment, writeFragment } from "./selection.js";

const CHART_ROW_COUNT = 12;
const TABLE_ROW_COUNT = 1000;
const DOWNLOAD_TIMEOUT_SECONDS = 60;
/** In the order of the table of changes. */
const CHANGE_TONES = { entry: "warning", exit: "neutral", added: "warning", removed: "neutral", move: "active" };
const CAUSE_LABELS = {
  amended_list: "amended list",
  amended_filter: "amended filter",
  amended_groups: "amended groups",
  amended_top: "amended number of rows",
  amended_limit: "amended limit",
  amended_rounding: "amended rounding",
  amended_ranking: "amended ranking",
  amended_other_rows: "amended rows above",
};
/** Letters that Unicode does not decompose. */
const PLAIN_LETTERS = { ø: "o", æ: "ae", œ: "oe", ß: "ss", ł: "l", đ: "d", ð: "d", þ: "th", ı: "i", ħ: "h" };
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Stores the report of a set that was chosen last. Another occurrence, or a reload, opens with the same one. */
const REPORT_NAME_KEY = "quorate-report-name";

/** The selected job's ID, what has been loaded for it, and the `controller` that aborts its requests. */
let selection = {};

/** Groups the digits of an exact decimal without converting it to floating point. */
function formatAmount(amount) {
  return amount?.replace(/\B(?=(\d{3})+\.)/g, ",") ?? "–";
}

function createNote(text, className = "note") {
  return createElement(`p.${className}`, {}, text);
}

/** Returns a link to the job `id`, which has the same reports as the selected one. */
function createRelatedLink(id) {
  return createJobLink(id, selection.reportName);
}

/** Returns a link to the job `id` that names the correcting `bank` of `restatement`. */
function createCorrectionLink(id, restatement, bank) {
  const preposition = restatement.state === "finished" ? "with" : "for";
  return createElement("p", {}, createRelatedLink(id), bank ? `, ${preposition} a correction by ${bank}` : "");
}

function createRestatementLinks(restatements) {
  return restatements.length > 0 && restatements.map((job) => createCorrectionLink(job.id, job, findCorrectingBank(job.id)));
}

function renderDetails({ job, newerJob, lastResult, restatements, specification }) {
  if (!job) return;
  const summary = specification?.job;
  // An occurrence still waits for a bank whose late input stands in.
  const isCollectingOccurrence = job.state === "collecting" && job.id.includes("@");
  const awaitedBanks = isCollectingOccurrence ? mergeBanks(job.absent_banks, job.stale_banks) : job.absent_banks;
  const isInSeries = (other) => getSeriesName(other.id) === getSeriesName(job.id);
  const bankFields = [
    ["Submitted by", summarizeBanks(job.submitted_banks)],
    ["Carried forward", !isCollectingOccurrence && summarizeStaleInputs(job)],
    ["Uploads refused for their ranges", summarizeBanks(job.refused_banks)],
    ["Lost inputs", summarizeBanks(job.lost_banks)],
    ["Unavailable inputs", summarizeBanks(job.unavailable_banks.filter((bank) => !job.lost_banks.includes(bank)))],
    [job.state === "collecting" ? "Waiting for" : "Absent", summarizeBanks(awaitedBanks)],
  ];
  const fields = [
    ["Creator", summary?.creator],
    ["Recipients", summary?.recipients.join(", ")],
    ["Currency", summary?.currency],
    ["As of (UTC)", summary?.as_of && formatTime(summary.as_of)],
    ["Opens (UTC)", isAwaitingOpening(job) && formatTime(job.opened_at)],
    ["Deadline (UTC)", formatTime(job.deadline_at)],
    ...(job.is_cancelled || isAwaitingOpening(job) ? [] : bankFields),
    isCollectingOccurrence
      ? ["Late inputs that stand in", summarizeBanks(job.stale_banks)]
      : ["Late inputs for the next occurrence", summarizeBanks(listLateBanks(job))],
    ["Plan", job.plan_digest?.slice(0, 16)],
    ["Failure", !job.is_cancelled && job.failure],
    ["Last result", lastResult && createRelatedLink(lastResult.id)],
    ["Inputs from", job.inputs_from && createJobLink(job.inputs_from)],
    ["Restates", summary?.restated_job && createCorrectionLink(summary.restated_job, job, summary.correcting_bank)],
    ["Restated by", createRestatementLinks(restatements.filter(({ state }) => state === "finished"))],
    ["Pending restatement", createRestatementLinks(restatements.filter(({ state }) => state !== "finished"))],
    ["Status", job.has_quorum === false && "may be outdated: no quorum answered"],
    ["Newer result", newerJob && (isInSeries(newerJob) ? createRelatedLink : createJobLink)(newerJob.id)],
  ];
  const createField = ([label, value]) =>
    createElement("div", { key: label }, createElement("dt", {}, label), createElement("dd", {}, value));
  const list = createElement("dl", {}, fields.filter(([, value]) => value).map(createField));
  replaceContent("details", createElement("h2", {}, job.id, createStateBadge(job)), list);
  renderBanks(job.is_cancelled || isAwaitingOpening(job) ? null : job);
}

function createChart(rows, caption) {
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
  return createElement("div.chart", {}, caption ? createElement("p.muted", {}, caption) : [], bars);
}

async function downloadCsv(id, report, signal) {
  if (selection.job?.has_quorum === false) throw new Error("there is no quorum");
  const query = new URLSearchParams({ format: "csv", names: true, ...(report && { report }) });
  const response = await fetchResponse(buildJobPath(id, `result?${query}`), DOWNLOAD_TIMEOUT_SECONDS, signal);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: report ? `${id}-${report}.csv` : `${id}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

/** Returns a sentence for each kind of bank that `subject`, a report, may lack exposures of. */
function describeSkippedIds(subject, skippingBanks, possiblySkippingBanks) {
  return [
    skippingBanks.length > 0 &&
      `${subject} omits exposures of ${summarizeBanks(skippingBanks)} to IDs that are not in the list.`,
    possiblySkippingBanks.length > 0 &&
      `${subject} may omit unlisted IDs of ${summarizeBanks(possiblySkippingBanks)}, which an earlier release did not record.`,
  ].filter(Boolean);
}

/** Returns a sentence for each stale input that lacks rows of `result`, or one for many stale inputs. */
function describeMissingRows({ stale_banks: staleBanks, stale_inputs: staleInputs = [], rows = [] }) {
  const describeRows = (subject, isLacking) => {
    const ranks = rows.filter((row) => row.missing_banks?.some(isLacking)).map((row) => row.rank);
    const counts = staleInputs.filter(({ bank }) => isLacking(bank)).map((input) => input.missing_row_count ?? 0);
    const count = Math.max(0, ...counts);
    return [
      ranks.length > 0 && `${subject} lacks the rows with the ranks ${ranks.join(", ")}.`,
      count > ranks.length && `${subject} lacks ${count} of all rows, which may keep them out of the report.`,
    ];
  };
  if (staleBanks.length > MAX_LISTED_BANK_COUNT) return describeRows("At least one stale input", () => true);
  return staleBanks.flatMap((bank) => describeRows(`The input of ${bank}`, (other) => other === bank));
}

/** Returns what the totals are, beyond the exact sums of fresh inputs from all banks. */
function listQualifiers(result, options) {
  const qualifiers = [
    options.rounding_unit !== "0.01" && `Totals are rounded to multiples of ${formatAmount(options.rounding_unit)}.`,
    options.is_floored && "Totals are floored: each bank's negative net amounts count as zero.",
    options.min_holders && `Only rows with a nonzero amount of at least ${options.min_holders} of the banks.`,
    result.group_floor_banks?.length > 0 &&
      `An earlier release saved the inputs of ${summarizeBanks(result.group_floor_banks)}, which are floored per group.`,
    options.group_count !== null && "Totals are grouped: each row adds up connected counterparties.",
    options.where && `Only rows with ${Object.entries(options.where).map((pair) => pair.join(" = ")).join(" and ")}.`,
    options.group_by && `Totals are grouped by ${options.group_by}.`,
    options.above && `Only totals above ${options.above}, ranked by ${options.rank_by ?? "the excess"}.`,
    result.stale_banks.length > 0 && `Stale inputs were carried forward for ${summarizeBanks(result.stale_banks)}.`,
    ...describeMissingRows(result),
    result.absent_banks.length > 0 && `Totals exclude ${summarizeBanks(result.absent_banks)}.`,
  ];
  return qualifiers.filter(Boolean);
}

/** Ignores letter case and accents. */
function normalizeText(text) {
  const unmarked = text.normalize("NFKD").replace(/\p{Mark}/gu, "").toLowerCase();
  return unmarked.replace(/\P{ASCII}/gu, (letter) => PLAIN_LETTERS[letter] ?? letter);
}

function createChangeTable({ previous_job_id: previousId, rows, ...banks }) {
  if (!previousId) return [createNote("There is no previous report to compare with.")];
  const countRows = (kind) => rows.filter(({ change }) => change === kind).length;
  const counts = [["entry", "entries"], ["exit"], ["move"]].map((words) => formatCount(countRows(words[0]), ...words));
  const amendedCounts = ["added", "removed"].filter(countRows).map((kind) => `${countRows(kind)} ${kind}`);
  if (amendedCounts.length > 0) counts.push(`${amendedCounts.join(" and ")} by an amendment`);
  const hasCauses = rows.some((row) => row.cause);
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      createElement("td", {}, createBadge(CHANGE_TONES[row.change], row.change)),
      hasCauses ? createElement("td.muted", {}, CAUSE_LABELS[row.cause] ?? "") : [],
      createElement("td.text", { title: row.name }, row.name),
      createElement("td.text.muted", { title: row.counterparty_id }, row.counterparty_id),
      createElement("td.number", {}, `${row.previous_rank ?? "–"} → ${row.rank ?? "–"}`),
      [row.previous_total_exposure, row.total_exposure, row.difference].map((amount) =>
        createElement("td.number", {}, formatAmount(amount)),
      ),
    );
  const getOrder = (row) => Object.keys(CHANGE_TONES).indexOf(row.change);
  const shownRows = rows.toSorted((left, right) => getOrder(left) - getOrder(right)).slice(0, TABLE_ROW_COUNT);
  const headings = ["Change", ...(hasCauses ? ["Cause"] : []), "Name", "ID", ">Rank", ">Previous total", ">Total", ">Difference"];
  const notes = [
    banks.previous_stale_banks.length > 0 && `${previousId} has stale inputs of ${summarizeBanks(banks.previous_stale_banks)}.`,
    banks.previous_absent_banks.length > 0 && `${previousId} excludes ${summarizeBanks(banks.previous_absent_banks)}.`,
    ...describeSkippedIds(previousId, banks.previous_skipping_banks, banks.previous_possibly_skipping_banks),
    rows.length > TABLE_ROW_COUNT && `The first ${TABLE_ROW_COUNT} changes are shown.`,
  ];
  return [
    createElement("h2", {}, "Changes since ", createRelatedLink(previousId), createElement("small", {}, counts.join(", "))),
    ...notes.filter(Boolean).map((text) => createNote(text)),
    createElement("div.scroll", { hidden: rows.length === 0 }, createTable(headings, shownRows.map(createRow))),
  ];
}

/** Returns whether the selected job `id` is an occurrence or a restatement. */
function hasPredecessor(id) {
  return id.includes("@") || Boolean(selection.specification?.job.restated_job);
}

/** Returns an area that loads the changes of the job `id`, or of its `report`. */
function createChanges(id, report, signal) {
  const area = createElement("div", { id: "changes" });
  const showChanges = async () => {
    area.replaceChildren(createNote("Loading the changes…"));
    try {
      const path = buildJobPath(id, report ? `changes?${new URLSearchParams({ report })}` : "changes");
      area.replaceChildren(...createChangeTable(await fetchJson(path, DOWNLOAD_TIMEOUT_SECONDS, signal)));
    } catch (error) {
      const retry = createElement("button", { type: "button", onclick: showChanges }, "Retry");
      area.replaceChildren(createNote(`The changes cannot be loaded: ${error.message}.`, "error"), retry);
    }
  };
  showChanges();
  return area;
}

/** Returns the total of a row as a percentage of its limit, rounded down to 2 decimal places. */
function formatUtilization({ total_exposure: total, limit }) {
  if (!total) return formatAmount(total);
  const [dividend, divisor] = [total, limit].map((amount) => BigInt(amount.replace(".", "")));
  if (divisor === 0n) return "∞";
  return `${formatAmount(String((10_000n * dividend) / divisor).replace(/..$/, ".$&"))}%`;
}

function createReport(id, result, options, { notes, createButton }, signal) {
  const { rows } = result;
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      createElement("td.number.muted", {}, row.rank),
      createElement("td.text", { title: row.name }, row.name),
      createElement("td.text.muted", { title: row.counterparty_id }, row.counterparty_id),
      createElement("td.number", {}, formatAmount(row.total_exposure)),
      row.limit ? createElement("td.number.muted", {}, formatAmount(row.limit)) : [],
      options.rank_by ? createElement("td.number", {}, formatUtilization(row)) : [],
      createButton ? createElement("td", {}, createButton(row)) : [],
    );
  const [table, count] = [createElement("div.scroll"), createElement("small")];
  const showRows = (query) => {
    const isMatch = (row) => [row.name, row.counterparty_id].some((text) => normalizeText(text).includes(query));
    const matches = query ? rows.filter(isMatch) : rows;
    const idHeading = options.group_count !== null || options.group_by ? "Group ID" : "ID";
    const headings = [">Rank", "Name", idHeading, ">Total exposure", ...(options.above ? [">Limit"] : [])];
    if (options.rank_by) headings.push(">Utilization");
    if (createButton) headings.push("Follow-up");
    table.replaceChildren(createTable(headings, matches.slice(0, TABLE_ROW_COUNT).map(createRow)));
    const truncation = matches.length > TABLE_ROW_COUNT ? `; the first ${TABLE_ROW_COUNT} are shown` : "";
    count.textContent = (query ? `${matches.length} of ` : "") + formatCount(rows.length, "row") + truncation;
  };
  showRows("");
  const oninput = ({ target }) => showRows(normalizeText(target.value.trim()));
  const searchLabel = "Search by name or ID";
  const error = createNote("", "error");
  const showError = ({ message }) => (error.textContent = `The export failed: ${message}.`);
  const onclick = async ({ target: button }) => {
    // A disabled button would lose the focus.
    if (button.ariaDisabled === "true") return;
    error.textContent = "";
    Object.assign(button, { ariaDisabled: "true", textContent: "Exporting…" });
    await downloadCsv(id, result.report, signal).catch(showError);
    Object.assign(button, { ariaDisabled: null, textContent: "Export CSV" });
  };
  const heading = createElement(
    "h2",
    {},
    "Largest combined exposures",
    count,
    createElement("input", { type: "search", placeholder: searchLabel, ariaLabel: searchLabel, oninput }),
    createElement("button.primary", { id: "export", type: "button", onclick }, "Export CSV"),
  );
  const chart = rows.some((row) => row.total_exposure === null)
    ? createNote("A bank receives the ranks without the totals.")
    : createChart(rows.slice(0, CHART_ROW_COUNT), options.rank_by && "Total exposure, in the order of utilization");
  const qualifiers = listQualifiers(result, options).join(" ");
  const note = createElement("p.note", { id: "qualifiers", hidden: !qualifiers }, qualifiers);
  const omissions = describeSkippedIds("The report", result.skipping_banks, result.possibly_skipping_banks).join(" ");
  const warning = createElement("p.note.warning", { id: "omissions", hidden: !omissions }, omissions);
  const changes = hasPredecessor(id) ? [createChanges(id, result.report, signal)] : [];
  return [heading, error, warning, note, ...notes, createElement("div.columns", {}, table, chart), ...changes];
}

/** Downloads the report at `path` and returns its content. A failed job is final, so it is not an error. */
async function fetchReport({ id, specification, organization }, path, options, signal) {
  const loadControls = () => loadDrillDown(specification.job.inputs_from ?? id, options, organization, signal);
  try {
    const result = await fetchJson(path, DOWNLOAD_TIMEOUT_SECONDS, signal);
    const controls = await loadControls();
    return signal.aborted ? [] : createReport(id, result, options, controls, signal);
  } catch (error) {
    if (error.code !== "job_failed") throw error;
    // The parties would learn that a total has overflowed if the requests for the budget and the changes were omitted.
    await loadControls();
    if (hasPredecessor(id)) createChanges(id, options.name, signal);
    return [createNote(`The report cannot be loaded: ${error.message}.`, "error")];
  }
}

/** Returns a menu of the `reports` of the set that `current` selects, and an area that shows the chosen one. */
function createReportChoice(current, reports, options) {
  const area = createElement("div");
  let controller;
  const showChoice = async () => {
    const report = reports[menu.selectedIndex];
    current.reportName = report.name;
    if (current === selection) {
      writeFragment(current.id, report.name);
      renderDetails(current);
    }
    controller?.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, current.controller.signal]);
    const stateAtRequest = describeState(current.job);
    current.retryReport = null;
    area.replaceChildren(createNote("Loading…"));
    try {
      const path = buildJobPath(current.id, `result?${new URLSearchParams({ report: report.name, wait: true })}`);
      const content = await fetchReport(current, path, { ...options, ...report }, signal);
      if (!signal.aborted) area.replaceChildren(...content);
    } catch (error) {
      if (signal.aborted) return;
      current.retryReport = () => describeState(current.job) !== stateAtRequest && showChoice();
      const retry = createElement("button", { type: "button", onclick: showChoice }, "Retry");
      area.replaceChildren(createNote(`The report cannot be loaded: ${error.message}.`, "error"), retry);
    }
  };
  const onchange = () => {
    sessionStorage.setItem(REPORT_NAME_KEY, menu.value);
    showChoice();
  };
  const linkedName = readFragment()[1];
  const chosenName = linkedName ?? sessionStorage.getItem(REPORT_NAME_KEY);
  if (linkedName) sessionStorage.setItem(REPORT_NAME_KEY, linkedName);
  const items = reports.map(({ name }) => createElement("option", { selected: name === chosenName }, name));
  const menu = createElement("select", { id: "report-name", onchange }, items);
  showChoice();
  return [createElement("p.note", {}, createElement("label", {}, "Report ", menu)), area];
}

/** Returns a text that changes whenever a failed request for the job's report may get another answer. */
function describeState(job) {
  return `${job?.state} ${job?.has_quorum}`;
}

/** Returns the content of the report area. */
async function loadReport(current) {
  const { id, specification, organization, controller } = current;
  if (!specification.job.recipients.includes(organization.name)) {
    return [createNote(`${organization.name} is not a recipient of this job's result.`)];
  }
  if (organization.token_role === "submitter") return [createNote("A submitter's token cannot read results.")];
  if (!specification.report) {
    return [createNote("This job runs a user program. Fetch its outputs with “quorate job result” or the API.")];
  }
  const reports = specification.report.reports?.filter(({ recipients }) => recipients.includes(organization.name));
  const linkedName = readFragment()[1];
  if (linkedName && !reports?.some(({ name }) => name === linkedName)) {
    const text = `This organization receives no report named ${linkedName} from `;
    return [createElement("p.error", {}, text, createJobLink(id), ".")];
  }
  if (reports) return createReportChoice(current, reports, specification.report);
  return fetchReport(current, buildJobPath(id, "result"), specification.report, controller.signal);
}

function showReport(...content) {
  document.getElementById("report").replaceChildren(...content);
}

function selectJob(id, ...initialContent) {
  if (selection.id !== id) {
    selection.controller?.abort();
    selection = { id, reportName: readFragment()[1], controller: new AbortController() };
    showReport(...initialContent);
  }
  document.getElementById("job").hidden = false;
  return selection;
}

/** Makes the next rendering load the job again, for an address that may name another of its reports. */
export function clearSelectedJob() {
  selection.controller?.abort();
  selection = {};
}

/** Shows why the job `id` has no status. A report that was loaded for it stays, since it is final. */
export function renderUnknownJob(id, cause) {
  selectJob(id).job = null;
  renderBanks(null);
  replaceContent("details", createElement("h2", {}, id), createNote(`The job cannot be shown: ${cause}.`, "error"));
}

/** Shows `job`, with links to `relatedJobs`. Each poll calls it, which also retries a failed download. */
export async function renderSelectedJob(job, relatedJobs, organization) {
  const current = Object.assign(selectJob(job.id, createNote("Loading…")), { job, organization, ...relatedJobs });
  renderDetails(current);
  current.retryReport?.();
  if (current.isLoading || current.hasReport) return;
  current.isLoading = true;
  let content = [];
  try {
    // An amendment can replace the specification of an occurrence that is collecting.
    if (!current.isSpecificationFinal) {
      const path = buildJobPath(job.id, "specification");
      current.specification = await fetchJson(path, DOWNLOAD_TIMEOUT_SECONDS, current.controller.signal);
      current.isSpecificationFinal = !job.id.includes("@") || job.state !== "collecting";
    }
    const hasStartedSet = current.specification.report?.reports && job.state !== "collecting" && !job.is_cancelled;
    if (job.state === "finished" && job.has_quorum === false) {
      content = [createNote("The report cannot be loaded until a quorum is back.", "error")];
    } else if (job.state === "finished" || hasStartedSet) {
      content = await loadReport(current);
      current.hasReport = true;
    }
  } catch (error) {
    content = [createNote(`The job cannot be loaded: ${error.message}.`, "error")];
  }
  current.isLoading = false;
  if (current === selection) {
    renderDetails(current);
    showReport(...content);
  }
}
