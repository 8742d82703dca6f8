// Who is signed in. There is one session at most, and it outlasts a reload but no other way of leaving the page.
// The page trades the token for a session and keeps only that, and signing out ends the session on every box.
// Each box is an origin with a storage of its own, so signing out at one box cannot reach what another has kept. If a
// session outlasted a visit to another box, Back would undo a sign-out made there.
import { find, show } from "./dom.js";
import { messageOf } from "./format.js";
import {
    findProvider,
    leaveForProvider,
    type Renewal,
    renewTokens,
    returnFromProvider,
    revokeRenewal,
} from "./sign_on.js";

const storageKey = "tandem-session";
const patienceMs = 10_000;
const retryPauseMs = 1000;
const renewalPauseMs = 10_000;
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
    /** Only for a person who has signed on through the provider, if that gave a refresh token. */
    renewal?: Renewal;
}

/** Runs until the signal fires. */
type Watch = (credentials: Credentials, signal: AbortSignal) => void;

let session: AbortController | undefined;
/** Renews the session that is being watched, if it can be, and says whether it was. */
let renew = (): Promise<boolean> => Promise.resolve(false);
let watchAgain = (): void => undefined;
let deniedAt = -Infinity;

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

async function beginSession(token: string, box = ""): Promise<Credentials> {
    const response = await request("POST", `${box}/v1/session?bearer=true`, token);
    const answer = (await response.json()) as { token?: string; detail?: string };
    if (!response.ok) throw new Error(answer.detail);
    return { token: answer.token ?? token, endpoints: [location.origin] };
}

/** The former session is left to expire, since ending it would change the map. */
async function renewSession(credentials: Credentials, signal: AbortSignal): Promise<boolean> {
    const renewed = credentials.renewal && (await renewTokens(credentials.renewal).catch(() => undefined));
    if (!renewed?.renewal || signal.aborted) return false;
    // The provider may have retired the former refresh token, whatever the boxes say.
    credentials.renewal = { ...renewed.renewal, dueMs: 0 };
    keep(credentials);
    for (const box of credentials.endpoints) {
        const begun = await beginSession(renewed.token, box).catch(() => undefined);
        if (!begun) continue;
        if (session?.signal !== signal || session.signal.aborted) return false;
        keep(Object.assign(credentials, { token: begun.token, renewal: renewed.renewal }));
        return true;
    }
    return false;
}

function keepRenewing(credentials: Credentials, signal: AbortSignal): void {
    // One at a time, since a provider takes the second use of a refresh token for a theft.
    let underWay: Promise<boolean> | undefined;
    renew = () => (underWay ??= renewSession(credentials, signal).finally(() => (underWay = undefined)));
    let restsUntil = 0;
    const timer = setInterval(() => {
        if (Date.now() < Math.max(credentials.renewal?.dueMs ?? Infinity, restsUntil)) return;
        restsUntil = Date.now() + renewalPauseMs;
        void renew().then((isRenewed) => (restsUntil = isRenewed ? 0 : restsUntil));
    }, retryPauseMs);
    signal.addEventListener("abort", () => clearInterval(timer));
}

/** A session may have expired while its machine slept, or as the provider came back. One renewal is worth a try. */
export async function onDenied(credentials: Credentials, why: string, signal: AbortSignal): Promise<void> {
    const isRepeated = performance.now() < deniedAt + renewalPauseMs;
    deniedAt = performance.now();
    const isRenewed = credentials.renewal !== undefined && !isRepeated && why.endsWith("expired") && (await renew());
    if (signal.aborted) return;
    if (isRenewed) watchAgain();
    else signOut(why);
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
    if (credentials?.renewal) revokeRenewal(credentials.renewal);
}

function signOut(why = ""): void {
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

async function offerProvider(): Promise<void> {
    const provider = await findProvider();
    if (!provider) return;
    const button = find("#sign-on", HTMLElement);
    button.textContent = `Sign in through ${new URL(provider.issuer).host}`;
    button.onclick = () => leaveForProvider(provider).catch((error: unknown) => leave(messageOf(error)));
    button.hidden = false;
}

export function offerSignIn(watch: Watch): void {
    const restart = (): AbortSignal => {
        session?.abort();
        session = new AbortController();
        return session.signal;
    };
    const begin = (credentials: Credentials, signal: AbortSignal): void => {
        watchAgain = () => begin(credentials, restart());
        keepRenewing(credentials, signal);
        watch(credentials, signal);
    };
    const signIn = async (proof: Promise<{ token: string; renewal?: Renewal }>): Promise<void> => {
        forget();
        const signal = restart();
        try {
            const { token, renewal } = await proof;
            const credentials = { ...(await beginSession(token)), renewal };
            if (signal.aborted) {
                void endSession(credentials);
                return;
            }
            keep(credentials);
            begin(credentials, signal);
        } catch (error) {
            if (!signal.aborted) signOut(`Not signed in: ${messageOf(error)}`);
        }
    };
    find("#sign-in", HTMLFormElement).onsubmit = (event) => {
        event.preventDefault();
        const field = find("#token", HTMLInputElement);
        void signIn(Promise.resolve({ token: field.value.trim() }));
        field.value = "";
    };
    find("#sign-out", HTMLElement).onclick = () => signOut();
    // The browser may keep a page that is left, and bring it back alive.
    window.onpagehide = (event) => (event.persisted ? signOut() : leave(""));

    void offerProvider();

    const credentials = kept();
    const returned = returnFromProvider();
    if (returned) void signIn(returned);
    else if (credentials && belongsToOpener(credentials)) {
        sessionStorage.removeItem(storageKey);
        leave("");
    } else if (credentials && wasReloaded()) begin(credentials, restart());
    else signOut();
}
