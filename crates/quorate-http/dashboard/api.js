// Calls the API. The token lasts as long as the tab and is never a cookie.

const TOKEN_KEY = "quorate-token";

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Returns the response, or throws an error with the server's `message` and `code`. */
export async function fetchResponse(path) {
  const headers = new Headers({ Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` });
  const response = await fetch(`v1/${path}`, { headers }).catch(() => {
    throw new Error("the server does not respond");
  });
  if (!response.ok) {
    const { message, code } = await response.json().catch(() => ({}));
    throw Object.assign(new Error(message ?? `HTTP status ${response.status}`), { code });
  }
  return response;
}

export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

export function buildJobPath(id, suffix) {
  return `jobs/${encodeURIComponent(id)}/${suffix}`;
}
