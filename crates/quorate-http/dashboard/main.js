// Signs in, then polls the cluster and the jobs while the tab is visible.

import { deleteToken, fetchJson, hasToken, saveToken } from "./api.js";
import { renderCluster } from "./cluster.js";
import { setText } from "./dom.js";
import { renderOwnInputs } from "./inputs.js";
import { JobHistory } from "./job_history.js";
import { renderJobs } from "./jobs.js";
import { clearSelectedJob, renderSelectedJob, renderUnknownJob } from "./report.js";
import { renderRoster, renderRosterHeading } from "./roster.js";
import { JobSelection } from "./selection.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const MAX_STATUS_AGE_MILLISECONDS = 7000;

/** Only the newest attempt to sign in takes effect. */
let signInCount = 0;

function signOut() {
  deleteToken();
  location.reload();
}

/** Calls `render` with each answer, and with null after a failure or once the answer is too old. */
async function pollResource(fetchResource, errorId, render) {
  let expiresAt = Infinity;
  const clearStatus = (cause) => {
    expiresAt = Infinity;
    render(null);
    setText(errorId, `The status is unknown: ${cause}.`);
  };
  const checkAge = () => Date.now() > expiresAt && clearStatus("there is no recent answer from the server");
  setInterval(checkAge, POLL_INTERVAL_MILLISECONDS / 4);
  document.addEventListener("visibilitychange", checkAge);
  for (;;) {
    if (!document.hidden) {
      try {
        render(await fetchResource());
        expiresAt = Date.now() + MAX_STATUS_AGE_MILLISECONDS;
        setText(errorId, "");
      } catch (error) {
        if (error.code === "unauthorized") return signOut();
        clearStatus(error.message);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
  }
}

function pollCluster(organization) {
  pollResource(() => fetchJson("cluster"), "cluster-error", (status) => {
    renderCluster(status, organization);
    renderRoster(status?.roster);
    const message = "There is no quorum. Jobs are paused, inputs cannot be saved and reports cannot be loaded.";
    const oldMessage = "The parties from before the last change have no quorum. The jobs that need their inputs or results are paused.";
    setText("quorum-error", status?.slack < 0 ? message : status?.missing_old_party_count > 0 ? oldMessage : "");
  });
}

function pollJobs(organization) {
  const jobHistory = new JobHistory();
  let jobs = null;
  let selection = new JobSelection();
  let shouldScroll = Boolean(selection.id);
  const showSelection = async (current, knownJobs) => {
    try {
      if (!knownJobs) throw new Error("its status is unknown");
      const job = await current.findJob(knownJobs, jobHistory.isComplete);
      if (!job || current !== selection) return;
      renderJobs(jobs, job.id, organization);
      await renderSelectedJob(job, current.findRelatedJobs(knownJobs, job), organization);
    } catch (error) {
      if (current.id && current === selection) renderUnknownJob(current.id, error.message);
    }
  };
  const showJobs = async () => {
    const isScrolling = shouldScroll;
    shouldScroll = false;
    renderOwnInputs(jobs, organization);
    renderJobs(jobs, selection.id, organization);
    const current = selection;
    await showSelection(current, jobs);
    if (isScrolling && current === selection) {
      for (const selector of ["#jobs tr.selected", "#job"]) {
        document.querySelector(selector)?.scrollIntoView({ block: "nearest" });
      }
    }
  };
  window.addEventListener("hashchange", () => {
    clearSelectedJob();
    selection = new JobSelection();
    shouldScroll = true;
    showJobs();
  });
  document.getElementById("job-search").addEventListener("input", () => renderJobs(jobs, selection.id, organization));
  pollResource(() => jobHistory.fetchJobs(), "jobs-error", (statuses) => {
    jobs = statuses;
    showJobs();
  });
}

function showDashboard(organization) {
  const { name, banks, parties, threshold, roster_fingerprint: fingerprint } = organization;
  document.title = `${name} · Quorate`;
  setText("organization", name);
  renderRosterHeading(banks.length, parties.length, threshold, fingerprint);
  document.getElementById("sign-in").hidden = true;
  document.getElementById("sign-out").hidden = false;
  document.querySelector("main").hidden = false;
  pollCluster(organization);
  pollJobs(organization);
}

/** Signs in with the saved token, and tries again until the server accepts or refuses it. */
async function signIn() {
  const attempt = ++signInCount;
  try {
    const organization = await fetchJson("organization");
    if (attempt === signInCount) showDashboard(organization);
  } catch (error) {
    if (attempt !== signInCount) return;
    if (error.code === "unauthorized") deleteToken();
    else setTimeout(() => attempt === signInCount && signIn(), POLL_INTERVAL_MILLISECONDS);
    setText("sign-in-error", `Cannot sign in: ${error.message}.`);
    document.getElementById("sign-in").hidden = false;
  }
}

document.getElementById("sign-out").addEventListener("click", signOut);
document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(document.getElementById("token").value.trim());
  event.target.reset();
  signIn();
});
if (hasToken()) {
  signIn();
} else {
  document.getElementById("sign-in").hidden = false;
}
