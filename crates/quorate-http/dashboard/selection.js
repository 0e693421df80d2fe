// Decides which job is shown. A selection changes only when the user changes the URL's fragment.

import { buildJobPath, fetchJson } from "./api.js";

export const getSeriesName = (id) => id.split("@")[0];

function readRequestedId() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return location.hash.slice(1);
  }
}

export class JobSelection {
  requestedId = readRequestedId();
  /** The name of a series, or no ID at all, is replaced with the first job that it resolves to. */
  id = this.requestedId;

  /** Returns the status of the selected job, or null if there is no job. `jobs` has only the newest ones.
   * Until `isListComplete`, a later poll may still bring a finished job to select. */
  async findJob(jobs, isListComplete) {
    this.id ||= (jobs.find((job) => job.state === "finished") ?? (isListComplete ? jobs[0] : null))?.id ?? "";
    if (!this.id) return null;
    const job = jobs.find(({ id }) => id === this.id) ?? (await fetchJson(buildJobPath(this.id)));
    this.id = job.id;
    return job;
  }

  /** Returns the newest finished job that the user might expect instead of `job`. */
  findNewerJob(jobs, job) {
    const isRelated = ({ id }) => !this.requestedId || getSeriesName(id) === getSeriesName(job.id);
    const isNewer = (other) => Date.parse(other.opened_at) > Date.parse(job.opened_at);
    return jobs.find((other) => other.state === "finished" && isRelated(other) && isNewer(other));
  }
}
