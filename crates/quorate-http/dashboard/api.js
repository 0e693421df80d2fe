// Calls the API. The token lasts as long as the tab and is never a cookie.

const TOKEN_KEY = "quorate-token";
/** How long after its own timeout the server may answer. */
const RESPONSE_MARGIN_SECONDS = 2;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.clear();

/** Returns the response, or throws an error with the server's `message` and `code`.
 * `abortSignal` ends the request early, which frees one of the browser's six connections. */
export async function fetchResponse(path, timeoutSeconds = 8, abortSignal = null, method = "GET") {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (/[^ -~]/.test(token)) throw Object.assign(new Error("a token has only ASCII characters"), { code: "unauthorized" });
  const headers = new Headers({ Authorization: `Bearer ${token}` });
  const timeout = AbortSignal.timeout(1000 * (timeoutSeconds + RESPONSE_MARGIN_SECONDS));
  const signal = abortSignal ? AbortSignal.any([timeout, abortSignal]) : timeout;
  const url = `v1/${path}${path.includes("?") ? "&" : "?"}timeout=${timeoutSeconds}s`;
  const response = await fetch(url, { method, headers, signal }).catch(() => {
    throw new Error("the server does not respond");
  });
  if (!response.ok) {
    const { message, code } = await response.json().catch(() => ({}));
    throw Object.assign(new Error(message ?? `HTTP status ${response.status}`), { code });
  }
  return response;
}

export async function fetchJson(path, timeoutSeconds, abortSignal) {
  return (await fetchResponse(path, timeoutSeconds, abortSignal)).json();
}

export function buildJobPath(id, ...segments) {
  return ["jobs", encodeURIComponent(id), ...segments].join("/");
}
