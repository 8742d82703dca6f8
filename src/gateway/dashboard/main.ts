// Signs in, and then keeps every panel current through whichever box answers.
import { Client, type Status, TandemError } from "tandem-client";
import { showBoxes, showBoxesAsUnknown } from "./boxes.js";
import { find, html, show } from "./dom.js";
import { endpointOf, Fallbacks } from "./fallbacks.js";
import { duration, grouped, messageOf } from "./format.js";
import { HistoryView } from "./history.js";
import { offerSorting, searchedName, watchListing } from "./listing.js";
import { ParkedView } from "./parked.js";
import { linkTo, watchProcess } from "./process.js";
import { offerQueries } from "./query.js";
import { Rates } from "./rates.js";
import { repeat, restartable } from "./repeat.js";
import { rememberSettings } from "./settings.js";
import { showBusiestShards } from "./shards.js";
import { type Credentials, keep, offerSignIn, onDenied, showSignedIn } from "./sign_in.js";
import { showLateAnswer, showNoAnswer, showVerdict, verdictOf } from "./verdict.js";

const statusPauseMs = 900;
// A box answers within a third of a second. With the pause before it, "Safe" is never shown two seconds too long.
const lateAfterMs = 900;
const typingPauseMs = 200;
// Long enough to try three boxes, and short enough that a stale verdict does not stand for long.
const patienceMs = 3000;

/** The page's own origin stays in, because behind a tunnel or a proxy it is the only way to the cluster. */
function endpointsOf(status: Status): string[] {
    const boxes = status.boxes.filter((box) => box.state !== "removed");
    const heard = boxes.filter((box) => box.reachable);
    return [...new Set([...(status.in_touch ? heard : boxes).map(endpointOf), location.origin])];
}

/** A box of 0.6.1 gives only a bound on that number, which rises with every change of the map. */
function latestErasure({ latest_erasure, boxes }: Status): number {
    return latest_erasure ?? Math.max(0, ...boxes.map((box) => box.figures?.erased_through ?? 0));
}

/** Only a refusal of the token signs out. Trouble in the cluster is when the page is needed most. */
function watchCluster(credentials: Credentials, signal: AbortSignal): void {
    const rates = new Rates();
    const history = new HistoryView();
    const parked = new ParkedView();
    const fallbacks = new Fallbacks();
    let client: Client | undefined;
    let last: Status | undefined;
    let answeredAt = performance.now();
    let isShown = false;
    let erasedThrough = 0;
    signal.addEventListener("abort", () => client?.close());
    const showSilence = (why: string): void => {
        if (signal.aborted) return;
        showNoAnswer(why, last, fallbacks);
        // The last figures before a silence are the most misleading, so they give way to its length.
        const wait = `no answer for ${duration(performance.now() - answeredAt)}`;
        history.drawCharts({ throughput: "unknown", wait });
        history.noteTrouble(wait, last?.now_ms ?? Date.now());
        show("#source", last && `Last heard from ${last.answered_by}`);
        if (last) showBoxesAsUnknown(last);
        find("main", HTMLElement).classList.add("stale");
    };
    void repeat(statusPauseMs, signal, async () => {
        // One try at a silent box can outlast the client's patience.
        const overdue = setInterval(() => showSilence("No box has answered yet."), patienceMs);
        const late = setTimeout(() => {
            if (!last || signal.aborted || performance.now() - answeredAt >= patienceMs) return;
            if (last.healthy) showLateAnswer(last, fallbacks);
            showBoxesAsUnknown(last);
        }, lateAfterMs);
        try {
            client ??= new Client({ endpoints: [location.origin], token: () => credentials.token }, { patienceMs });
            client.setEndpoints(credentials.endpoints);
            last = await client.status();
            signal.throwIfAborted();
            answeredAt = performance.now();
            credentials.endpoints = endpointsOf(last);
            rates.add(last);
            erasedThrough = Math.max(erasedThrough, latestErasure(last));
            void history.refresh(client, last.now_ms, signal);
            void parked.refresh(client, last.parked, erasedThrough, signal);
            void fallbacks.check(last);
            showCluster(last, rates, history, fallbacks);
        } catch (error) {
            if (signal.aborted) return;
            if (!client || (error instanceof TandemError && error.kind === "denied")) {
                await onDenied(credentials, `${isShown ? "Signed out" : "Not signed in"}: ${messageOf(error)}`, signal);
                return;
            }
            showSilence(messageOf(error));
        } finally {
            clearInterval(overdue);
            clearTimeout(late);
        }
        keep(credentials);
        if (isShown) return;
        isShown = true;
        showSignedIn(true);
        // An erasure takes records and states away, and a deploy can change how they read.
        watchProcesses(client, () => [last?.module, last?.deploying, erasedThrough].join(), signal);
    });
}

function showCluster(status: Status, rates: Rates, history: HistoryView, fallbacks: Fallbacks): void {
    const source = status.boxes.find((box) => box.name === status.answered_by && box.state !== "removed");
    show("#source", "Live from ", source && html("a", { href: endpointOf(source) }, source.name));
    showVerdict(status, fallbacks);
    history.drawCharts({
        throughput: rates.total === undefined ? "measuring…" : `${grouped(rates.total)} events/s`,
        wait: duration(status.longest_wait_ms),
        waitMs: status.longest_wait_ms,
    });
    const { tone, detail } = verdictOf(status);
    history.noteTrouble(tone === "bad" ? detail : undefined, status.now_ms - status.longest_wait_ms);
    showBoxes(status, rates.byBox);
    showBusiestShards(status);
    find("main", HTMLElement).classList.remove("stale");
}

function watchProcesses(client: Client, edition: () => string, session: AbortSignal): void {
    const relist = restartable(session, (signal) => watchListing(client, edition, signal));
    const reopen = restartable(session, (signal) => watchProcess(client, edition, signal));
    const search = find("#search", HTMLFormElement);
    let typing: ReturnType<typeof setTimeout> | undefined;
    search.oninput = ({ target }) => {
        if (target instanceof HTMLInputElement && target.id === "hold-listing" && target.checked) return;
        clearTimeout(typing);
        typing = setTimeout(relist, typingPauseMs);
    };
    search.onsubmit = (event) => {
        event.preventDefault();
        // Anything else is only a prefix, which the listing already shows.
        if (/^[^/]+\/./.test(searchedName())) location.hash = linkTo(searchedName());
    };
    offerSorting(relist);
    offerQueries(client, edition, session);
    window.onhashchange = () => {
        reopen();
        find("#one-process", HTMLElement).scrollIntoView({ block: "center" });
    };
    relist();
    reopen();
}

rememberSettings();
offerSignIn(watchCluster);
