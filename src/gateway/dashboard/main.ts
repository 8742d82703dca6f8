// Signs in, and then keeps every panel current through whichever box answers.
import { type BoxStatus, Client, type Status, TandemError } from "tandem-client";
import { showBoxes } from "./boxes.js";
import { showHistory, showUnknownHistory } from "./charts.js";
import { find, html, show } from "./dom.js";
import { messageOf } from "./format.js";
import { History } from "./history.js";
import { searchedName, watchListing } from "./listing.js";
import { linkTo, watchProcess } from "./process.js";
import { repeat, restartable } from "./repeat.js";
import { type Credentials, keep, offerSignIn, showSignedIn, signOut } from "./sign_in.js";
import { showNoAnswer, showVerdict } from "./verdict.js";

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

/** Only a refusal of the token signs out. Trouble in the cluster is when the page is needed most. */
function watchCluster({ token, endpoints }: Credentials, signal: AbortSignal): void {
    const history = new History();
    let client: Client | undefined;
    let last: Status | undefined;
    let answeredAt = performance.now();
    let isShown = false;
    signal.addEventListener("abort", () => client?.close());
    void repeat(statusPauseMs, signal, async () => {
        try {
            client ??= new Client({ endpoints: [location.origin], token }, { patienceMs });
            client.setEndpoints(endpoints);
            last = await client.status();
            signal.throwIfAborted();
            answeredAt = performance.now();
            endpoints = endpointsOf(last);
            history.add(last);
            showCluster(last, history);
        } catch (error) {
            if (signal.aborted) return;
            if (!client || (error instanceof TandemError && error.kind === "denied")) {
                signOut(`${isShown ? "Signed out" : "Not signed in"}: ${messageOf(error)}`);
                return;
            }
            showNoAnswer(messageOf(error), last);
            showUnknownHistory(history, last?.now_ms ?? Date.now(), performance.now() - answeredAt);
            find("main", HTMLElement).classList.add("stale");
        }
        keep({ token, endpoints });
        if (isShown) return;
        isShown = true;
        showSignedIn(true);
        watchProcesses(client, signal);
    });
}

function showCluster(status: Status, history: History): void {
    const source = status.boxes.find((box) => box.name === status.answered_by && box.state !== "removed");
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
        location.hash = linkTo(searchedName());
    };
    window.onhashchange = reopen;
    relist();
    reopen();
}

offerSignIn(watchCluster);
