// The summary, the table of parties and the latency matrix.

import { createBadge, createElement, createTable, formatCount, replaceContent } from "./dom.js";

/** A larger matrix shows colours only, with the numbers as tooltips. */
const MAX_LABELLED_PARTY_COUNT = 16;

function createCard(id, label, tone, value, note) {
  return createElement(
    `div.panel.card.${tone}`,
    { id },
    createElement("h2", {}, label),
    createElement("strong", {}, value),
    createElement("p", {}, note),
  );
}

function createStopCard(status, organization) {
  const own = status.parties.find((party) => party.name === organization.name);
  if (!own) {
    const count = status.parties.filter((party) => party.is_responsive && party.is_safe_to_stop).length;
    const [tone, note] = count ? ["good", "One at a time; check again after each"] : ["bad", "A stop would pause all jobs"];
    return createCard("stop", "Safe to stop now", tone, formatCount(count, "party", "parties"), note);
  }
  const [tone, value, note] = own.is_safe_to_stop
    ? ["good", "Yes", `The others keep a quorum, with a slack of ${own.slack_after_stop}`]
    : ["bad", "No", "The others would not form a complete quorum"];
  return createCard("stop", `May ${own.name} go down now?`, tone, value, note);
}

function createSummary(status, organization) {
  const { parties, slack, quorum_size: quorumSize, ready_count: readyCount, missing_old_party_count: missingOldCount } = status;
  const responsiveCount = parties.filter((party) => party.is_responsive).length;
  const slackTone = slack > 0 ? "good" : slack === 0 ? "warning" : "bad";
  const slackNote =
    slack < 0
      ? `Jobs resume with ${formatCount(-slack, "more party", "more parties")}`
      : `${formatCount(slack, "more party", "more parties")} can fail without a pause`;
  const [stateTone, state, stateNote] =
    slack < 0
      ? ["bad", "No quorum", "As seen from here"]
      : missingOldCount > 0
        ? ["bad", "No old quorum", `Jobs from before the change resume with ${formatCount(missingOldCount, "more old party", "more old parties")}`]
        : ["good", "Operational", "Jobs can run"];
  const responsiveTone = responsiveCount === parties.length ? "good" : "warning";
  return [
    createCard("state", "Cluster", stateTone, state, `${stateNote}; a quorum is ${quorumSize}`),
    createCard("responsive", "Responsive parties", responsiveTone, `${responsiveCount} of ${parties.length}`, `${readyCount} ready`),
    createCard("slack", "Slack", slackTone, String(slack), slackNote),
    createStopCard(status, organization),
  ];
}

function createPartyRow(party, index, organization) {
  const [tone, state] = party.is_ready
    ? party.is_faulty
      ? ["bad", "sends corrupted shares"]
      : ["good", "ready"]
    : party.is_responsive
      ? ["warning", party.disk_error ?? "not ready"]
      : ["bad", "unresponsive"];
  const numbers = [
    party.response_time_milliseconds,
    party.responsive_peers.length,
    party.active_job_count,
    party.missing_blob_count,
  ];
  const { running_release: running, installed_release: installed } = party;
  const stopAnswer = party.is_safe_to_stop ? "yes" : "no";
  return createElement(
    party.name === organization.name ? "tr.selected" : "tr",
    {},
    createElement("td.number.muted", {}, index + 1),
    createElement("td.name", {}, party.name),
    createElement("td", {}, createBadge(tone, state)),
    numbers.map((number) => createElement("td.number", {}, party.is_responsive ? number : "–")),
    createElement("td", {}, party.is_responsive ? stopAnswer : "–"),
    createElement("td", {}, running === installed ? (running ?? "–") : `${running} (${installed} installed)`),
  );
}

function createLinkMatrix(parties) {
  const isLabelled = parties.length <= MAX_LABELLED_PARTY_COUNT;
  const longestTime = Math.max(1000, ...parties.flatMap((party) => party.round_trip_times_microseconds));
  const createCell = (party, peer, time) => {
    const link = `${party.name} to ${peer.name}`;
    if (party === peer) return createElement("td");
    if (time === null) {
      const [selector, state] = party.is_responsive ? ["td.down", "no direct link"] : ["td.unknown", "unknown"];
      return createElement(selector, { title: `${link}: ${state}` }, isLabelled && party.is_responsive && "×");
    }
    const text = (time / 1000).toFixed(time < 10000 ? 1 : 0);
    const properties = { title: `${link}: ${text} ms`, variables: { level: time / longestTime } };
    return createElement("td.up", properties, isLabelled && text);
  };
  const createLabel = (party, index) => createElement("th", { title: party.name }, isLabelled && index + 1);
  const rows = parties.map((party, index) => {
    const cells = parties.map((peer, column) => createCell(party, peer, party.round_trip_times_microseconds[column]));
    return createElement("tr", {}, createLabel(party, index), cells);
  });
  const head = createElement("tr", {}, createElement("th"), parties.map(createLabel));
  return createElement(isLabelled ? "table.matrix" : "table.matrix.dense", {}, head, rows);
}

/** Shows `status`, or nothing if it is null. */
export function renderCluster(status, organization) {
  if (!status) {
    for (const id of ["summary", "parties", "links"]) replaceContent(id);
    return;
  }
  const headings = [">#", "Party", "State", ">Response ms", ">Peers", ">Jobs", ">Missing blobs", "May stop", "Release"];
  const rows = status.parties.map((party, index) => createPartyRow(party, index, organization));
  replaceContent("summary", ...createSummary(status, organization));
  replaceContent("parties", createTable(headings, rows));
  replaceContent("links", createLinkMatrix(status.parties));
}
