// Signs in, then polls the cluster and the jobs while the tab is visible.

import { deleteToken, fetchJson, hasToken, saveToken } from "./api.js";
import { renderCluster } from "./cluster.js";
import { formatCount, setText } from "./dom.js";
import { renderJobs } from "./jobs.js";
import { renderSelectedJob } from "./report.js";

const POLL_INTERVAL_MILLISECONDS = 1000;

function signOut() {
  deleteToken();
  location.reload();
}

/** Calls `render` with each answer, or with null after a failure, so that no old state looks current. */
async function pollResource(path, errorId, render) {
  for (;;) {
    if (!document.hidden) {
      try {
        render(await fetchJson(`${path}?timeout=8s`));
        setText(errorId, "");
      } catch (error) {
        if (error.code === "unauthorized") return signOut();
        render(null);
        setText(errorId, `The status is unknown: ${error.message}.`);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
  }
}

function showDashboard(organization) {
  const { name, banks, threshold, roster_fingerprint: fingerprint } = organization;
  document.title = `${name} · Quorate`;
  setText("organization", name);
  const size = formatCount(banks.length, "party", "parties");
  setText("roster", `${size} · t = ${threshold} · roster ${fingerprint.slice(0, 16)}`);
  document.getElementById("sign-in").hidden = true;
  document.getElementById("sign-out").hidden = false;
  document.querySelector("main").hidden = false;

  let jobs = null;
  const showJobs = () => {
    const requested = jobs?.find((job) => job.id === location.hash.slice(1));
    const selected = requested ?? jobs?.find((job) => job.state === "finished") ?? jobs?.[0];
    renderJobs(jobs, selected, organization);
    if (selected) renderSelectedJob(selected, organization);
  };
  window.addEventListener("hashchange", showJobs);
  pollResource("cluster", "cluster-error", (status) => renderCluster(status, organization));
  pollResource("jobs", "jobs-error", (statuses) => {
    jobs = statuses;
    showJobs();
  });
}

async function signIn() {
  try {
    showDashboard(await fetchJson("organization"));
  } catch (error) {
    deleteToken();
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
