// The node's HTTP API, as docs/http-api.md gives it. The session's cookie goes with every request.

class Refusal extends Error {
  constructor({ error, message }) {
    super(message);
    this.kind = error;
  }
}

// A cookie goes with any page's requests, to any port of the host. Local storage is this page's alone, so the CSRF
// token that is kept there shows the node that a request comes from here.
export const LOGIN_KEY = "seamline-login";

// The `name`, `role` and `csrf` token of whoever logged in at this node's page.
export const login = () => JSON.parse(localStorage.getItem(LOGIN_KEY) ?? "{}");

export const ownPage = () => ({ "Seamline-CSRF": login().csrf ?? "" });

export const sleep = (milliseconds) => new Promise((wake) => setTimeout(wake, milliseconds));

export async function request(path, options = {}) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(30_000), ...options });
  if (!response.ok) throw new Refusal(await response.json());
  return response;
}

export const get = async (path, options) => (await request(path, options)).json();

// Gives each of a job's rounds to `take`, once and in order, until the job ends or `signal` aborts.
export async function followRounds(job, take, signal) {
  let from = 1;
  while (!signal.aborted) {
    try {
      for await (const event of lines(await request(`jobs/${job}/events?from=${from}`, { signal }))) {
        if (["done", "failed", "cancelled"].includes(event.event)) return;
        if (event.event !== "round") continue;
        from = event.round + 1;
        take(event);
      }
    } catch {
      // The stream is resumed where it broke off. The alarm is the polling's business.
    }
    await sleep(1000);
  }
}

async function* lines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", piece; !(piece = await reader.read()).done; ) {
    const parts = (rest + piece.value).split("\n");
    rest = parts.pop();
    yield* parts.map((line) => JSON.parse(line));
  }
}
