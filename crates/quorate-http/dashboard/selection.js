// Decides which job is shown. A selection changes only when the user changes the URL's fragment.

import { buildJobPath, fetchJson } from "./api.js";

export const getSeriesName = (id) => id.split("@")[0];
const isOriginalResult = (job) => job.has_result && !job.restated_job && !job.inputs_from;

/** Returns the job and the report that the fragment `#ID` or `#ID/REPORT` names. */
export function readFragment() {
  try {
    return decodeURIComponent(location.hash.slice(1)).split("/");
  } catch {
    return [location.hash.slice(1)];
  }
}

/** Makes the address a link to `report` of the job `id`, without a new selection. */
export function writeFragment(id, report) {
  history.replaceState(null, "", `#${id}/${report}`);
}

export class JobSelection {
  requestedId = readFragment()[0];
  /** The name of a series, or no ID at all, is replaced with the first job that it resolves to. */
  id = this.requestedId;

  /** Returns the status of the selected job, or null if there is no job. `jobs` has only the newest ones.
   * Until `isListComplete`, a later poll may still bring a finished job to select. */
  async findJob(jobs, isListComplete) {
    this.id ||= (jobs.find(isOriginalResult) ?? (isListComplete ? jobs[0] : null))?.id ?? "";
    if (!this.id) return null;
    const job = jobs.find(({ id }) => id === this.id) ?? (await fetchJson(buildJobPath(this.id)));
    this.id = job.id;
    return job;
  }

  /** Returns the newest finished job that the user might expect instead of `job`, the last result
   * before a cancelled occurrence, and the restatements that have not failed. */
  findRelatedJobs(jobs, job) {
    const isInSeries = ({ id }) => getSeriesName(id) === getSeriesName(job.id);
    const isNewer = (other) => Date.parse(other.opened_at) > Date.parse(job.opened_at);
    const results = jobs.filter(isOriginalResult);
    return {
      newerJob: results.find((other) => (!this.requestedId || isInSeries(other)) && isNewer(other)),
      lastResult: job.is_cancelled && results.find((other) => isInSeries(other) && !isNewer(other)),
      restatements: jobs.filter((other) => other.restated_job === job.id && other.state !== "failed"),
    };
  }
}
