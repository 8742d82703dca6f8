// Who is signed in. There is one session at most, and it outlasts a reload but no other way of leaving the page.
// Each box is an origin with a storage of its own, so signing out at one box cannot reach what another has kept. If a
// session outlasted a visit to another box, Back would undo a sign-out made there.
import { find, show } from "./dom.js";

const storageKey = "tandem-session";
const panels = [
    "source",
    "verdict",
    "throughput",
    "wait",
    "incidents",
    "parked-reasons",
    "timeline",
    "boxes",
    "listing",
    "process",
];

export interface Credentials {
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

export function signOut(why = ""): void {
    sessionStorage.removeItem(storageKey);
    leave(why);
}

function wasReloaded(): boolean {
    const [navigation] = performance.getEntriesByType("navigation");
    return navigation instanceof PerformanceNavigationTiming && navigation.type === "reload";
}

export function offerSignIn(watch: Watch): void {
    const signIn = (credentials: Credentials): void => {
        session?.abort();
        session = new AbortController();
        watch(credentials, session.signal);
    };
    find("#sign-in", HTMLFormElement).onsubmit = (event) => {
        event.preventDefault();
        const field = find("#token", HTMLInputElement);
        signIn({ token: field.value.trim(), endpoints: [location.origin] });
        field.value = "";
    };
    find("#sign-out", HTMLElement).onclick = () => signOut();
    // The browser may keep a page that is left, and bring it back alive.
    window.onpagehide = (event) => (event.persisted ? signOut() : leave(""));

    const kept = sessionStorage.getItem(storageKey);
    if (kept !== null && wasReloaded()) signIn(JSON.parse(kept) as Credentials);
    else signOut();
}
