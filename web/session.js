// Logging in and out. The node's cookie goes to every port of its host, and no script can read or remove it.

import { LOGIN_KEY, get, login, request } from "./api.js";

// As long as a session lasts.
const MARK_SECONDS = 24 * 3600;

// A cookie of the page's own says that the user wants to leave. So every node's page on this host sees that, and the
// first whose node answers ends the session.
const markOf = (cluster) => `seamline-leaving-${cluster}=1`;

export const wantsToLeave = (cluster) => document.cookie.split("; ").includes(markOf(cluster));

export function askToLeave(cluster) {
  document.cookie = `${markOf(cluster)}; Path=/; Max-Age=${MARK_SECONDS}; SameSite=Strict`;
  localStorage.removeItem(LOGIN_KEY);
}

function unmark(cluster) {
  document.cookie = `${markOf(cluster)}; Path=/; Max-Age=0`;
}

export async function logOut(cluster) {
  await request("session", { method: "DELETE" });
  localStorage.removeItem(LOGIN_KEY);
  unmark(cluster);
}

export async function logIn(token) {
  const headers = { Authorization: `Bearer ${token}` };
  const { cluster } = await get("node", { headers });
  const response = await request("session", { method: "POST", headers });
  unmark(cluster);
  localStorage.setItem(LOGIN_KEY, await response.text());
}

// Whether the node gives this page the user's whole role. A login at another port, or one that has expired here, does not.
export const hasOwnLogin = (user) => login().name === user.name && login().role === user.role;
