// Signs in, and then keeps every panel current through whichever box answers.
import { type BoxStatus, Client, type Status, TandemError } from "tandem-client";
import { showBoxes } from "./boxes.js";
import { showHistory } from "./charts.js";
import { find, html, show } from "./dom.js";
import { messageOf } from "./format.js";
import { History } from "./history.js";
import { watchListing } from "./listing.js";
import { linkTo, watchProcess } from "./process.js";
import { repeat, restartable } from "./repeat.js";
import { showNoAnswer, showVerdict } from "./verdict.js";

const tokenKey = "tandem-token";
const statusPauseMs = 900;
const typingPauseMs = 200;
// Long enough to try three boxes, and short enough that a stale verdict does not stand for long.
const patienceMs = 3000;

function endpointOf({ address, port }: BoxStatus): string {
    return `${location.protocol}//${address.includes(":") ? `[${address}]` : address}:${port}`;
}

/** The page's own origin stays in, because behind a tunnel or a proxy it is the only way to the cluster. */
function endpointsOf(status: Status): string[] {
    const boxes = status.boxes.filter((box) => box.state !== "removed");
    const heard = boxes.filter((box) => box.reachable);
    return [...new Set([...(status.in_touch ? heard : boxes).map(endpointOf), location.origin])];
}

function watchCluster(client: Client, signal: AbortSignal, onDenied: (why: string) => void): void {
    const history = new History();
    let last: Status | undefined;
    void repeat(statusPauseMs, signal, async () => {
        try {
            last = await client.status();
        } catch (error) {
            if (signal.aborted) return;
            if (error instanceof TandemError && error.kind === "denied") onDenied(error.message);
            else showNoAnswer(messageOf(error), last);
            find("main", HTMLElement).classList.add("stale");
            return;
        }
        client.setEndpoints(endpointsOf(last));
        history.add(last);
        showCluster(last, history);
    });
}

function showCluster(status: Status, history: History): void {
    const source = status.boxes.find((box) => box.name === status.answered_by);
    show("#source", "Live from ", source && html("a", { href: endpointOf(source) }, source.name));
    showVerdict(status);
    showHistory(history, status.now_ms);
    showBoxes(status, history.rates);
    find("main", HTMLElement).classList.remove("stale");
}

function watchProcesses(client: Client, session: AbortSignal): void {
    const relist = restartable(session, (signal) => watchListing(client, signal));
    const reopen = restartable(session, (signal) => watchProcess(client, signal));
    const search = find("#search", HTMLFormElement);
    let typing: ReturnType<typeof setTimeout> | undefined;
    search.oninput = () => {
        clearTimeout(typing);
        typing = setTimeout(relist, typingPauseMs);
    };
    search.onsubmit = (event) => {
        event.preventDefault();
        location.hash = linkTo(find("#prefix", HTMLInputElement).value);
    };
    window.onhashchange = reopen;
    relist();
    reopen();
}

function showSignedIn(signedIn: boolean): void {
    find("main", HTMLElement).hidden = find("#sign-out", HTMLElement).hidden = !signedIn;
    find("#sign-in", HTMLElement).hidden = signedIn;
}

function askForToken(why: string): void {
    sessionStorage.removeItem(tokenKey);
    for (const panel of ["source", "verdict", "throughput", "wait", "timeline", "boxes", "listing", "process"])
        show(`#${panel}`);
    show("#sign-in-error", why);
    document.title = "Tandem";
    showSignedIn(false);
    find("#token", HTMLInputElement).focus();
}

async function signIn(token: string): Promise<void> {
    let client: Client;
    try {
        client = new Client({ endpoints: [location.origin], token }, { patienceMs });
        client.setEndpoints(endpointsOf(await client.status()));
    } catch (error) {
        askForToken(`Not signed in: ${messageOf(error)}`);
        return;
    }
    const session = new AbortController();
    const signOut = (why: string): void => {
        session.abort();
        client.close();
        askForToken(why);
    };
    sessionStorage.setItem(tokenKey, token);
    find("#sign-out", HTMLElement).onclick = () => signOut("");
    showSignedIn(true);
    watchCluster(client, session.signal, (why) => signOut(`Signed out: ${why}`));
    watchProcesses(client, session.signal);
}

find("#sign-in", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    const field = find("#token", HTMLInputElement);
    void signIn(field.value.trim());
    field.value = "";
};
const keptToken = sessionStorage.getItem(tokenKey);
if (keptToken === null) askForToken("");
else void signIn(keptToken);
