// The table of jobs.

import { MAX_LISTED_BANK_COUNT, mergeBanks } from "./banks.js";
import { createBadge, createElement, createJobLink, createTable, formatTime, replaceContent } from "./dom.js";

const STATE_TONES = { collecting: "neutral", running: "active", paused: "warning", finished: "good", failed: "bad" };

export const isAwaitingOpening = (job) => job.state === "collecting" && !job.has_opened;

export function createStateBadge(job) {
  if (job.is_cancelled) return createBadge("neutral", job.is_end_of_series ? "ended" : "cancelled");
  return createBadge(STATE_TONES[job.state], job.state);
}

/** Returns a cell with one dot per bank, and the number of `members`. `staleMembers` are counted apart. */
function createBankCell(banks, members, staleMembers = []) {
  const createDot = (bank) => {
    const kind = members.includes(bank) ? "member" : staleMembers.includes(bank) ? "stale" : "absent";
    return createElement(`i.dot.${kind}`, { title: `${bank}: ${kind}` });
  };
  const dots = banks.length <= MAX_LISTED_BANK_COUNT ? banks.map(createDot) : [];
  const count = createElement("span.count", {}, members.length);
  const staleCount = staleMembers.length > 0 && createBadge("warning", `+${staleMembers.length} stale`);
  return createElement("td", {}, count, dots, staleCount);
}

/** A change of the members leaves the banks of earlier jobs as they are, so each job names its own. */
function createInputCell(job) {
  if (job.is_cancelled) return createElement("td.muted", {}, "–");
  const banks = [job.submitted_banks, job.stale_banks, job.absent_banks].flat();
  // Many banks get no dots, so their order does not matter.
  const orderedBanks = banks.length > MAX_LISTED_BANK_COUNT ? banks : mergeBanks(banks);
  return createBankCell(orderedBanks, job.submitted_banks, job.stale_banks);
}

function createLayerCell(job, largestLayer) {
  if (job.layer === 0) return createElement("td.muted", {}, "–");
  // The number of layers depends on the run, so an unfinished job is drawn against the longest one.
  const scale = job.state === "finished" ? job.layer : Math.max(largestLayer, job.layer + 1);
  const variables = { opened: job.layer / scale, committed: job.committed_layer / scale };
  const title = `${job.layer} layers opened, ${job.committed_layer} committed`;
  const bar = createElement("span.layers", { variables });
  return createElement("td", { title }, bar, `${job.committed_layer} / ${job.layer}`);
}

function formatJobTime(job) {
  if (!job.due_at || !job.finished_at || job.state !== "finished") return "–";
  return `${(Math.max(0, Date.parse(job.finished_at) - Date.parse(job.due_at)) / 1000).toFixed(2)} s`;
}

/** Shows `jobs`, or nothing if it is null. */
export function renderJobs(jobs, selectedId, { parties }) {
  if (!jobs) return replaceContent("jobs");
  if (jobs.length === 0) {
    return replaceContent("jobs", createElement("p.note", {}, "No jobs yet. The risk desk creates them with “quorate job create”."));
  }
  const largestLayer = Math.max(...jobs.map((job) => job.layer));
  const query = document.getElementById("job-search").value.trim().toLowerCase();
  const matches = jobs.filter((job) => job.id.toLowerCase().includes(query));
  const restatedIds = new Set(jobs.filter((job) => job.state === "finished").map((job) => job.restated_job));
  const createRestatementBadge = ({ id, restated_job: source }) =>
    source ? createBadge("neutral", `restates ${source}`) : restatedIds.has(id) && createBadge("warning", "restated");
  const createSourceBadge = ({ inputs_from: source }) => (source ? createBadge("neutral", `follows up ${source}`) : null);
  const rows = matches.map((job) =>
    createElement(
      job.id === selectedId ? "tr.selected" : "tr",
      { key: job.id },
      createElement("td.name", {}, createJobLink(job.id)),
      createElement("td", {}, createStateBadge(job), createRestatementBadge(job), createSourceBadge(job)),
      createInputCell(job),
      createLayerCell(job, largestLayer),
      createBankCell([...new Set([...parties, ...job.committee])], job.committee),
      createElement("td.number", {}, job.handoff_count),
      createElement("td.number", {}, formatTime(job.due_at ?? job.deadline_at)),
      createElement("td.number", {}, formatJobTime(job)),
    ),
  );
  const headings = ["Job", "State", "Inputs", "Layers committed / opened", "Committee", ">Handoffs", ">Due (UTC)", ">Job time"];
  replaceContent("jobs", createTable(headings, rows));
}
