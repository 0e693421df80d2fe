// The drill-down from a group to its members, which is a follow-up on the saved inputs.

import { buildJobPath, fetchJson, fetchResponse } from "./api.js";
import { createElement, formatCount, formatTime } from "./dom.js";

const MAX_MEMBER_COUNT = 200;
const CREATION_TIMEOUT_SECONDS = 60;

/** Returns the FNV-1a hash of `text` in hexadecimal. */
function hashText(text) {
  const addByte = (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return new TextEncoder().encode(text).reduce(addByte, 0xcbf29ce484222325n).toString(16);
}

/** Creates the follow-up and returns its ID. An equal request has the same ID, and so spends no budget. */
async function createFollowUp(budget, filter, creator) {
  const pairs = Object.entries(filter).map((pair) => pair.map((text) => JSON.stringify(text)).join(" = "));
  const top = Math.min(budget.max_top_count, MAX_MEMBER_COUNT);
  const reports = `[[report]]\nname = "members"\ntop = ${top}\nwhere = { ${pairs.join(", ")} }\n`;
  const query = new URLSearchParams({ inputs_from: budget.source, reports });
  const id = `members-${hashText(`${creator} ${query}`)}`;
  await fetchResponse(buildJobPath(id, `follow-up?${query}`), CREATION_TIMEOUT_SECONDS, null, "PUT");
  return id;
}

/** Returns the `notes` on the budget of `source`, and `createButton` if `organization` can ask for the members of a group
 * of the report with `options`. */
export async function loadDrillDown(source, options, organization, signal) {
  if (!options.group_by || organization.is_bank) return { notes: [] };
  const budget = await fetchJson(buildJobPath(source, "budget"), undefined, signal).catch(() => null);
  if (!budget?.max_count || !budget.allows_subsets) return { notes: [] };
  const remainder = `${budget.remaining_count} of ${formatCount(budget.max_count, "follow-up")} left`;
  const text = budget.refusal
    ? `The members of a group are unavailable: ${budget.refusal}.`
    : `${remainder} until ${formatTime(budget.closes_at)} UTC. The members of a group take one, and every bank sees the request.`;
  const error = createElement("p.error", { id: "follow-up-error", hidden: true });
  const createButton = ({ counterparty_id: groupId }) => {
    const onclick = async ({ target: button }) => {
      if (button.ariaDisabled === "true") return;
      button.ariaDisabled = "true";
      try {
        const id = await createFollowUp(budget, { ...options.where, [options.group_by]: groupId }, organization.name);
        if (!signal.aborted) location.hash = id;
      } catch ({ message }) {
        Object.assign(error, { hidden: false, textContent: `The follow-up has failed: ${message}.` });
      }
      button.ariaDisabled = null;
    };
    return createElement("button", { type: "button", ariaLabel: `Members of ${groupId}`, onclick }, "Members");
  };
  const canCreate = !budget.refusal && organization.token_role === "administrator";
  return { notes: [createElement("p.note", { id: "follow-up-budget" }, text), error], createButton: canCreate && createButton };
}
