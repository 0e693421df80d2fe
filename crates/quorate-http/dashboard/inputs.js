// A bank's own inputs: whether each is saved, and its deadline.

import { listLateBanks } from "./banks.js";
import { createBadge, createElement, createJobLink, createTable, formatTime, replaceContent } from "./dom.js";
import { isAwaitingOpening } from "./jobs.js";
import { findCorrectingBank } from "./restatements.js";
import { getSeriesName } from "./selection.js";

const RECENT_JOB_COUNT = 5;
/** The single jobs that this page has shown as collecting. */
const openedIds = new Set();

/** Returns the jobs that collect inputs or have done so since the page was loaded, the newest single jobs,
 * and the newest closed occurrence of each series. */
function listCurrentJobs(jobs) {
  const series = Map.groupBy(jobs.filter((job) => job.state !== "collecting"), (job) => getSeriesName(job.id));
  const isNewestOccurrence = (job) => job.id.includes("@") && series.get(getSeriesName(job.id))?.[0] === job;
  for (const job of jobs) {
    if (job.state === "collecting" && !job.id.includes("@")) openedIds.add(job.id);
  }
  const recentJobs = jobs.filter((job) => !job.id.includes("@")).slice(0, RECENT_JOB_COUNT);
  const isRecent = (job) => openedIds.has(job.id) || recentJobs.includes(job) || isNewestOccurrence(job);
  return jobs.filter((job) => job.state === "collecting" || isRecent(job));
}

function createInputBadge(job, bank) {
  if (job.is_cancelled) return createBadge("neutral", "cancelled");
  if (job.lost_banks.includes(bank)) {
    return createBadge("bad", job.state === "collecting" ? "lost; submit it again with --replace" : "lost");
  }
  if (job.unavailable_banks.includes(bank)) return createBadge("warning", "unavailable: too few responsive parties hold it");
  if (job.submitted_banks.includes(bank)) return createBadge("good", "saved");
  if (job.refused_banks.includes(bank)) return createBadge("bad", "refused: its declared ranges are not proven");
  if (listLateBanks(job).includes(bank)) return createBadge("warning", "missed; a late input is saved for the next occurrence");
  if (isAwaitingOpening(job) && job.stale_banks.includes(bank)) return createBadge("warning", "not open yet; a late input is saved");
  if (isAwaitingOpening(job)) return createBadge("neutral", "not open yet");
  if (job.has_quorum === false) return createBadge("warning", "unknown: no quorum");
  if (job.state === "collecting" && job.stale_banks.includes(bank)) return createBadge("warning", "not saved yet; a late input stands in");
  if (job.stale_banks.includes(bank)) return createBadge("warning", "missed; an earlier input was carried forward");
  return createBadge("bad", job.state === "collecting" ? "not saved yet" : "missed");
}

/** Shows the inputs of a bank to `jobs`, which is null if their status is unknown. */
export function renderOwnInputs(jobs, { name, is_bank: isBank }) {
  document.getElementById("own-inputs-panel").hidden = !isBank;
  if (!isBank) return;
  const hasOwnInput = (job) => [job.submitted_banks, job.stale_banks, job.absent_banks].flat().includes(name);
  const canSubmit = (job) => !job.restated_job || findCorrectingBank(job.id) === name;
  const rows = listCurrentJobs(jobs ?? []).filter(hasOwnInput).filter(canSubmit).map((job) =>
    createElement(
      "tr",
      { key: job.id },
      createElement("td.name", {}, createJobLink(job.id)),
      createElement("td", {}, createInputBadge(job, name)),
      createElement("td.number", {}, formatTime(job.deadline_at)),
    ),
  );
  const note = createElement("p.note", {}, jobs ? "No job is collecting inputs." : "The status is unknown.");
  replaceContent("own-inputs", rows.length ? createTable(["Job", `Input of ${name}`, ">Deadline (UTC)"], rows) : note);
}
