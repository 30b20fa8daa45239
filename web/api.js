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

const SILENCE_MILLISECONDS_MAX = 30_000;

export const sleep = (milliseconds) => new Promise((wake) => setTimeout(wake, milliseconds));

export async function request(path, options = {}) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(SILENCE_MILLISECONDS_MAX), ...options });
  if (!response.ok) throw new Refusal(await response.json());
  return response;
}

export const get = async (path, options) => (await request(path, options)).json();

// A file, which may take as long as it likes if it keeps coming. `showShare` is told which part of it has come.
export async function download(path, showShare) {
  const stop = new AbortController();
  const awaitSilence = () => setTimeout(() => stop.abort(new Error("The node has stopped sending.")), SILENCE_MILLISECONDS_MAX);
  let silence = awaitSilence();
  try {
    const { body, headers } = await request(path, { signal: stop.signal });
    const [reader, size, pieces] = [body.getReader(), Number(headers.get("Seamline-Bytes")), []];
    const brokenOff = () => {
      throw stop.signal.reason ?? new Error("The download was broken off. Try again.");
    };
    let received = 0;
    for (let piece; !(piece = await reader.read().catch(brokenOff)).done; ) {
      clearTimeout(silence);
      silence = awaitSilence();
      pieces.push(piece.value);
      received += piece.value.length;
      showShare(received / size);
    }
    if (received !== size) brokenOff();
    return { blob: new Blob(pieces, { type: headers.get("Content-Type") }), headers };
  } finally {
    clearTimeout(silence);
  }
}

// Gives each of a job's rounds to `take`, once and in order, until the job ends or `signal` aborts. A browser has six
// connections to a node for all its tabs, so the stream is left as soon as it has given the round that `saved` names.
export async function followRounds(job, saved, take, signal) {
  for (let from = 1; !signal.aborted; await sleep(1000)) {
    if (from > saved()) continue;
    const stream = new AbortController();
    const limit = setTimeout(() => stream.abort(), SILENCE_MILLISECONDS_MAX);
    try {
      for await (const event of lines(await request(`jobs/${job}/events?from=${from}`, { signal: stream.signal }))) {
        if (signal.aborted || ["done", "failed", "cancelled"].includes(event.event)) return;
        if (event.event !== "round") continue;
        from = event.round + 1;
        take(event);
        if (from > saved()) break;
      }
    } catch {
      // The stream is resumed where it broke off. The alarm is the polling's business.
    } finally {
      clearTimeout(limit);
      stream.abort();
    }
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
