// One request to one box. A dead box sends no reset, so each step of it has a deadline.
import { errorOfStatus, errorOfStranger, type TandemError } from "./error.js";
import { historyHeader, type History } from "./history.js";
import type { Link } from "./link.js";
import type { Pulse } from "./pulse.js";
import { checkedToken, type Token } from "./token.js";

const mostVersionsTried = 8;

async function failureOf(response: Response): Promise<TandemError> {
    const { status } = response;
    if (!response.headers.get("Content-Type")?.startsWith("application/problem+json")) return errorOfStranger(status);
    return errorOfStatus(status, ((await response.json()) as { detail: string }).detail);
}

interface Manner {
    method?: string;
    accept?: string;
    isStream?: boolean;
    /**
     * For a command: the version of what it changes, so that a try which is given up cannot undo a later command.
     * If the box has another, the command is sent again with that.
     */
    version?: string;
}

export class Attempt {
    waiting = false;
    /** By the client's own wish, so the box is not at fault. */
    isEnded = false;
    /** Of a success, once it has begun. */
    headers?: Headers;
    private readonly aborter = new AbortController();

    /** `limitMs` says how long a step that sends so many characters may take. Its answer can grow meanwhile. */
    constructor(
        readonly endpoint: string,
        private readonly token: Token,
        private readonly limitMs: (chars: number, failures: number) => number,
        readonly pulse: Pulse,
        private readonly link: Link,
        readonly history: History,
        /** In a row before it. A stream sets this to zero once it flows. */
        public failures: number,
    ) {}

    /** The body of a success, as it arrives. Each piece is a sign of life. */
    async *pieces(path: string, body?: string, manner?: Manner): AsyncGenerator<Uint8Array> {
        const reader = (await this.start(path, body, manner)).body?.getReader();
        while (reader) {
            const { value } = await this.inTime(reader.read());
            if (!value) return;
            yield value;
        }
    }

    async text(path: string, body?: string, manner?: Manner): Promise<string> {
        const decoder = new TextDecoder();
        let text = "";
        for await (const piece of this.pieces(path, body, manner)) {
            text += decoder.decode(piece, { stream: true });
        }
        return text;
    }

    fail(cause: string): void {
        this.aborter.abort(new Error(cause));
    }

    end(): void {
        this.isEnded = true;
        this.aborter.abort();
    }

    private async start(path: string, body?: string, manner: Manner = {}, tries = 1): Promise<Response> {
        const { method, accept = "*/*", isStream = false, version } = manner;
        const condition: Record<string, string> = version ? { "If-Match": version } : {};
        const token = typeof this.token === "string" ? this.token : checkedToken(await this.token());
        const began = performance.now();
        const chars = body?.length ?? 0;
        const request = fetch(this.endpoint + path, {
            method: method ?? (body === undefined ? "GET" : "POST"),
            headers: {
                Authorization: `Bearer ${token}`,
                Accept: accept,
                ...this.history.headers(isStream),
                ...condition,
            },
            body,
            signal: this.aborter.signal,
        });
        const response = await this.inTime(request, chars);
        this.history.note(response.headers.get(historyHeader));
        const present = version && response.status === 412 && response.headers.get("ETag");
        if (present) {
            await this.inTime(response.text());
            if (tries === mostVersionsTried) throw new Error("other commands kept changing the same thing");
            return this.start(path, body, { ...manner, version: present }, tries + 1);
        }
        if (!response.ok) throw await this.inTime(failureOf(response));
        this.link.noteUpload(chars, performance.now() - began);
        this.headers = response.headers;
        return response;
    }

    private async inTime<Result>(step: Promise<Result>, chars = 0): Promise<Result> {
        const began = performance.now();
        const check = (): void => {
            const waitedMs = performance.now() - began;
            const leftMs = this.limitMs(chars, this.failures) - waitedMs;
            if (leftMs > 0) {
                timer = setTimeout(check, leftMs);
                return;
            }
            this.link.noteLateUpload(chars);
            this.fail(`silent for ${Math.round(waitedMs)} ms`);
        };
        let timer = setTimeout(check, this.limitMs(chars, this.failures));
        this.waiting = true;
        this.pulse.watch();
        try {
            const result = await step;
            this.pulse.hear();
            return result;
        } finally {
            this.waiting = false;
            clearTimeout(timer);
        }
    }
}
