// Who is signed in. There is one session at most, and it outlasts a reload but no other way of leaving the page.
// The page trades the token for a session and keeps only that, and signing out ends the session on every box.
// Each box is an origin with a storage of its own, so signing out at one box cannot reach what another has kept. If a
// session outlasted a visit to another box, Back would undo a sign-out made there.
import { find, show } from "./dom.js";
import { messageOf } from "./format.js";

const storageKey = "tandem-session";
const patienceMs = 10_000;
const retryPauseMs = 1000;
const panels = [
    "source",
    "verdict",
    "throughput",
    "wait",
    "incidents",
    "parked-reasons",
    "timeline",
    "boxes",
    "shards",
    "listing",
    "process",
];

export interface Credentials {
    /** The session's. It is the user's own only while the cluster has no map, or awaits `tandem upgrade`. */
    token: string;
    /** Kept too, so that a page reloaded from a box that is cut off can still find the others. */
    endpoints: string[];
}

/** Runs until the signal fires. */
type Watch = (credentials: Credentials, signal: AbortSignal) => void;

let session: AbortController | undefined;

export function keep(credentials: Credentials): void {
    sessionStorage.setItem(storageKey, JSON.stringify(credentials));
}

export function showSignedIn(signedIn: boolean): void {
    find("main", HTMLElement).hidden = find("#sign-out", HTMLElement).hidden = !signedIn;
    find("#sign-in", HTMLElement).hidden = signedIn;
}

function leave(why: string): void {
    session?.abort();
    for (const panel of panels) show(`#${panel}`);
    show("#sign-in-error", why);
    document.title = "Tandem";
    showSignedIn(false);
    find("#token", HTMLInputElement).focus();
}

function kept(storage = sessionStorage): Credentials | null {
    return JSON.parse(storage.getItem(storageKey) ?? "null") as Credentials | null;
}

function request(method: string, url: string, token: string): Promise<Response> {
    const headers = { Authorization: `Bearer ${token}` };
    return fetch(url, { method, headers, keepalive: true, signal: AbortSignal.timeout(patienceMs) });
}

async function beginSession(token: string): Promise<Credentials> {
    const response = await request("POST", "/v1/session?bearer=true", token);
    const answer = (await response.json()) as { token?: string; detail?: string };
    if (!response.ok) throw new Error(answer.detail);
    return { token: answer.token ?? token, endpoints: [location.origin] };
}

/** A cluster that has stopped cannot record the end, so this keeps trying for as long as the page is open. */
async function endSession({ token, endpoints }: Credentials): Promise<void> {
    const boxes = [location.origin, ...endpoints];
    for (let tries = 0; ; tries++) {
        const response = await request("DELETE", `${boxes[tries % boxes.length]}/v1/session`, token).catch(() => null);
        if (response && response.status < 500) return;
        await new Promise((resolve) => setTimeout(resolve, retryPauseMs));
    }
}

function forget(): void {
    const credentials = kept();
    sessionStorage.removeItem(storageKey);
    if (credentials) void endSession(credentials);
}

export function signOut(why = ""): void {
    forget();
    leave(why);
}

function wasReloaded(): boolean {
    const [navigation] = performance.getEntriesByType("navigation");
    return navigation instanceof PerformanceNavigationTiming && navigation.type === "reload";
}

/** A tab that another has opened starts with a copy of its storage, and must not end that one's session. */
function belongsToOpener({ token }: Credentials): boolean {
    try {
        const opener = window.opener as Window | null;
        return opener !== null && kept(opener.sessionStorage)?.token === token;
    } catch {
        return false; // It is of another origin.
    }
}

export function offerSignIn(watch: Watch): void {
    const restart = (): AbortSignal => {
        session?.abort();
        session = new AbortController();
        return session.signal;
    };
    const signIn = async (token: string): Promise<void> => {
        forget();
        const signal = restart();
        try {
            const credentials = await beginSession(token);
            if (signal.aborted) {
                void endSession(credentials);
                return;
            }
            keep(credentials);
            watch(credentials, signal);
        } catch (error) {
            if (!signal.aborted) signOut(`Not signed in: ${messageOf(error)}`);
        }
    };
    find("#sign-in", HTMLFormElement).onsubmit = (event) => {
        event.preventDefault();
        const field = find("#token", HTMLInputElement);
        void signIn(field.value.trim());
        field.value = "";
    };
    find("#sign-out", HTMLElement).onclick = () => signOut();
    // The browser may keep a page that is left, and bring it back alive.
    window.onpagehide = (event) => (event.persisted ? signOut() : leave(""));

    const credentials = kept();
    if (credentials && belongsToOpener(credentials)) {
        sessionStorage.removeItem(storageKey);
        leave("");
    } else if (credentials && wasReloaded()) watch(credentials, restart());
    else signOut();
}
