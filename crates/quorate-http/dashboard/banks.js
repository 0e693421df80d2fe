// Lists of banks: a count if they are many, and a searchable table for the selected job.

import { createBadge, createElement, createTable, formatCount, formatDuration, formatTime, replaceContent, setText } from "./dom.js";

/** A longer list is shown as its length first. */
export const MAX_LISTED_BANK_COUNT = 16;
const SAMPLE_BANK_COUNT = 5;
const TABLE_ROW_COUNT = 100;
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

/** Returns `names` separated by commas, or the number of many and the first few. */
export function summarizeBanks(names) {
  if (names.length <= MAX_LISTED_BANK_COUNT) return names.join(", ");
  const [sample, otherCount] = [names.slice(0, SAMPLE_BANK_COUNT), names.length - SAMPLE_BANK_COUNT];
  return `${formatCount(names.length, "bank")} (${sample.join(", ")} and ${otherCount.toLocaleString("en")} more)`;
}

/** Returns the distinct names of the `lists` in alphabetical order. */
export function mergeBanks(...lists) {
  return [...new Set(lists.flat())].sort(NAME_COLLATOR.compare);
}

/** Like `summarizeBanks` for the carried inputs of `job`, but with their ages if they are few. */
export function summarizeStaleInputs({ stale_banks: banks, stale_inputs: inputs }) {
  if (banks.length > MAX_LISTED_BANK_COUNT) return summarizeBanks(banks);
  const ages = new Map(inputs.map((input) => [input.bank, ` (${formatDuration(input.age_seconds)} old)`]));
  return summarizeBanks(banks.map((bank) => bank + (ages.get(bank) ?? "")));
}

/** Returns the banks that have saved an input after `job` closed, which the next occurrence carries. */
export function listLateBanks(job) {
  const isLate = (input) => Date.parse(input.saved_at) > Date.parse(job.due_at ?? job.deadline_at);
  return job.state === "collecting" ? [] : job.expiring_inputs.filter(isLate).map((input) => input.bank);
}

/** Returns the label, the tone and the banks of each state of an input, the most urgent first. */
function listInputStates(job) {
  return [
    ["lost", "bad", job.lost_banks],
    ["unavailable", "warning", job.unavailable_banks],
    ["refused", "bad", job.refused_banks],
    [job.state === "collecting" ? "awaited" : "absent", "bad", job.absent_banks],
    ["stale", "warning", job.stale_banks],
    ["late", "warning", listLateBanks(job)],
    ["saved", "good", job.submitted_banks],
  ];
}

/** Shows the banks of `job` whose name or state matches the search, if it has many. */
export function renderBanks(job) {
  const badges = new Map();
  const states = job ? listInputStates(job).filter(([, , banks]) => banks.length > 0) : [];
  for (const [label, tone, banks] of states) {
    for (const bank of banks) badges.set(bank, [...(badges.get(bank) ?? []), { label, tone }]);
  }
  const [panel, search] = ["banks-panel", "bank-search"].map((id) => document.getElementById(id));
  panel.hidden = badges.size <= MAX_LISTED_BANK_COUNT;
  if (panel.hidden) return;
  search.oninput = () => renderBanks(job);
  const query = search.value.trim().toLowerCase();
  const isMatch = (text) => text.toLowerCase().includes(query);
  const matches = [...badges].filter(([bank, items]) => isMatch(bank) || items.some(({ label }) => isMatch(label)));
  const savedTimes = new Map(job.stale_inputs.map((input) => [input.bank, input.saved_at]));
  const createRow = ([bank, items]) =>
    createElement(
      "tr",
      { key: bank },
      createElement("td.name", {}, bank),
      createElement("td", {}, items.map(({ label, tone }) => createBadge(tone, label))),
      createElement("td.number", {}, formatTime(savedTimes.get(bank))),
    );
  const counts = states.map(([label, , banks]) => `${banks.length.toLocaleString("en")} ${label}`).join(", ");
  const truncation = matches.length > TABLE_ROW_COUNT ? `; the first ${TABLE_ROW_COUNT} are shown` : "";
  setText("bank-counts", counts + (query ? `; ${formatCount(matches.length, "match", "matches")}` : "") + truncation);
  const rows = matches.slice(0, TABLE_ROW_COUNT).map(createRow);
  replaceContent("banks", createTable(["Bank", "Input", ">Carried input saved (UTC)"], rows));
}
