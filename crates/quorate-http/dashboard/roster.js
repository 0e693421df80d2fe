// The current members, and the changes of them that wait for approvals.

import { createBadge, createElement, createTable, formatCount, replaceContent, setText } from "./dom.js";

function createChange(badge, change, ...notes) {
  const items = [...change.changes, ...change.disclosures.map((text) => `Note: ${text}`), ...notes];
  return createElement(
    "div",
    { key: change.fingerprint },
    createElement("p", {}, badge, " ", createElement("code", {}, change.fingerprint)),
    createElement("ul", {}, items.map((text) => createElement("li", {}, text))),
  );
}

function createPendingChange(change) {
  return createChange(createBadge("warning", "pending"), change, `Proposed by ${change.proposed_by.join(", ")}`, `It ${change.progress}`);
}

function createMemberRow(member) {
  const role = member.has_party ? "bank with a party" : member.is_bank ? "bank" : "client";
  return createElement(
    "tr",
    { key: member.name },
    createElement("td.name", {}, member.name),
    createElement("td", {}, role),
    createElement("td.muted", {}, member.key_fingerprint),
  );
}

export function renderRosterHeading(bankCount, partyCount, threshold, fingerprint) {
  const banks = bankCount === partyCount ? "" : `${formatCount(bankCount, "bank")} · `;
  setText("roster", `${banks}${formatCount(partyCount, "party", "parties")} · t = ${threshold} · roster ${fingerprint.slice(0, 16)}`);
}

/** Shows `roster`, or nothing if it is undefined. */
export function renderRoster(roster) {
  document.getElementById("members-panel").hidden = !roster;
  document.getElementById("roster-changes-panel").hidden = !(roster?.pending_changes.length || roster?.unapproved_changes.length);
  if (!roster) return;
  const { members, version, threshold, fingerprint } = roster;
  const countMembers = (flag) => members.filter((member) => member[flag]).length;
  renderRosterHeading(countMembers("is_bank"), countMembers("has_party"), threshold, fingerprint);
  setText("member-count", `${formatCount(members.length, "member")} in roster version ${version}`);
  replaceContent(
    "roster-changes",
    ...roster.pending_changes.map(createPendingChange),
    ...roster.unapproved_changes.map((change) => createChange(createBadge("neutral", "in effect, not approved here"), change)),
  );
  replaceContent("members", createTable(["Member", "Role", "Key fingerprint"], members.map(createMemberRow)));
}
