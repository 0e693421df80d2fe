// The correcting bank of each restatement, which only its specification names.

import { buildJobPath, fetchJson } from "./api.js";

const DOWNLOAD_TIMEOUT_SECONDS = 60;
/** By the ID of a restatement, its bank, or null during the request. */
const correctingBanks = new Map();

/** Returns the bank of the restatement `id` once its specification has arrived. */
export function findCorrectingBank(id) {
  if (!correctingBanks.has(id)) {
    correctingBanks.set(id, null);
    fetchJson(buildJobPath(id, "specification"), DOWNLOAD_TIMEOUT_SECONDS).then(
      ({ job }) => correctingBanks.set(id, job.correcting_bank),
      () => correctingBanks.delete(id),
    );
  }
  return correctingBanks.get(id);
}
