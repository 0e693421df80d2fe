// Keeps the newest 1,000 jobs current. Every party sends its own copy of a page, so on a slow link
// a poll reads only the newest jobs, the open ones, and the next slice of the others.

import { buildJobPath, fetchJson } from "./api.js";

const MAX_JOB_COUNT = 1000;
/** At 11 parties a page of this size takes 0.5 s on 1 Mbit/s. */
const MIN_PAGE_SIZE = 25;
const PAGE_GROWTH_FACTOR = 4;
/** The page size grows after a shorter request, and shrinks after one of twice this duration, such as one without a quorum. */
const FAST_PAGE_MILLISECONDS = 400;
/** The server waits 2 s for a quorum before it answers without one. */
const PARTIAL_PAGE_TIMEOUT_SECONDS = 4;

const hasEnded = (job) => job.state === "finished" || job.state === "failed";
const fetchPage = (query, timeoutSeconds) => fetchJson(`jobs?${new URLSearchParams(query)}`, timeoutSeconds);

/** Returns the `jobs` that follow the last one of `page`, if they include it. */
function selectOlderJobs(jobs, page) {
  const index = jobs.findIndex((job) => job.id === page.at(-1).id);
  return index < 0 ? [] : jobs.slice(index + 1);
}

export class JobHistory {
  /** The newest jobs, without a gap. */
  #jobs = [];
  #pageSize = MIN_PAGE_SIZE;
  /** The index in `#jobs` at which the next slice starts. */
  #sliceIndex = 0;
  /** Whether the polls have reached the oldest job that the list has room for. */
  isComplete = false;

  /** Returns the newest jobs that are known so far, followed by the older ones that still collect inputs. */
  async fetchJobs() {
    const limit = Math.min(MAX_JOB_COUNT, this.#pageSize + this.#jobs.filter((job) => !hasEnded(job)).length);
    const startedAt = performance.now();
    const newestJobs = await fetchPage({ limit }).catch((error) => {
      this.#pageSize = MIN_PAGE_SIZE;
      throw error;
    });
    const hasQuorum = newestJobs.every((job) => job.has_quorum);
    this.#updatePageSize(performance.now() - startedAt);
    if (newestJobs.length < limit) {
      this.#jobs = newestJobs;
      this.isComplete = true;
      return newestJobs;
    }
    // Below quorum an empty page is a timeout, so the older jobs get little time and may be unknown.
    const timeoutSeconds = hasQuorum ? undefined : PARTIAL_PAGE_TIMEOUT_SECONDS;
    const [jobs, collectingJobs] = await Promise.all([
      this.#fetchSlice(newestJobs.concat(selectOlderJobs(this.#jobs, newestJobs)), limit, timeoutSeconds),
      fetchPage({ collecting: true, after: newestJobs.at(-1).id }, timeoutSeconds).catch((error) => {
        if (hasQuorum) throw error;
        return [];
      }),
    ]);
    const collectingById = new Map(collectingJobs.map((job) => [job.id, job]));
    const previousJobs = new Set(this.#jobs);
    const refreshJob = (job) => {
      if (!previousJobs.has(job) || hasEnded(job)) return job;
      return collectingById.get(job.id) ?? fetchJson(buildJobPath(job.id), timeoutSeconds).catch(() => null);
    };
    this.#jobs = (await Promise.all(jobs.slice(0, MAX_JOB_COUNT).map(refreshJob))).filter(Boolean);
    this.isComplete ||= jobs.length >= MAX_JOB_COUNT;
    for (const job of this.#jobs) collectingById.delete(job.id);
    return [...this.#jobs, ...collectingById.values()];
  }

  #updatePageSize(durationMilliseconds) {
    if (durationMilliseconds < FAST_PAGE_MILLISECONDS) this.#pageSize *= PAGE_GROWTH_FACTOR;
    if (durationMilliseconds > 2 * FAST_PAGE_MILLISECONDS) {
      this.#pageSize = Math.ceil((this.#pageSize * FAST_PAGE_MILLISECONDS) / durationMilliseconds);
    }
    this.#pageSize = Math.max(MIN_PAGE_SIZE, Math.min(MAX_JOB_COUNT, this.#pageSize));
  }

  /** Returns `jobs` with their next slice read again, or appended. The first `currentCount` are current. */
  async #fetchSlice(jobs, currentCount, timeoutSeconds) {
    const index = Math.max(currentCount, Math.min(this.#sliceIndex, jobs.length));
    const limit = Math.min(this.#pageSize, MAX_JOB_COUNT - index);
    this.#sliceIndex = 0;
    if (limit <= 0) return jobs;
    // The request fails if the job at which it starts has been deleted. The next pass then removes that job.
    const slice = await fetchPage({ limit, after: jobs[index - 1].id }, timeoutSeconds).catch(() => null);
    if (!slice) return jobs;
    this.isComplete ||= slice.length < limit;
    if (slice.length < limit) return jobs.slice(0, index).concat(slice);
    this.#sliceIndex = (index + limit) % MAX_JOB_COUNT;
    return jobs.slice(0, index).concat(slice, selectOlderJobs(jobs.slice(index), slice));
  }
}
