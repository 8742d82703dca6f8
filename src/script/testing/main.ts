// "tandem/testing". The simulated cluster is a program of its own, which takes one request a line and answers each.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import type { Socket } from "node:net";
import { tmpdir } from "node:os";
import path from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { parseJson, stringifyJson } from "../../../clients/typescript/src/json.js";
import type * as Declared from "../package/testing.js";

const home = fileURLToPath(new URL("..", import.meta.url));

/** Passes `use` the module's file, which is built first if need be. */
async function withModule(module: string, use: (file: string) => Promise<unknown>): Promise<void> {
    const folder = await mkdtemp(path.join(tmpdir(), "tandem-test-"));
    try {
        const file = module.endsWith(".so") ? path.resolve(module) : path.join(folder, "module.so");
        if (!module.endsWith(".so")) {
            await promisify(execFile)(process.execPath, [path.join(home, "compiler.cjs"), module, file]).catch(
                (failure: unknown) => Promise.reject(new Error((failure as { stderr: string }).stderr.trim())),
            );
        }
        await use(file);
    } finally {
        await rm(folder, { recursive: true });
    }
}

type Service = (request: never, attempt: Declared.ServiceAttempt) => object | undefined;

interface Attempt extends Declared.ServiceAttempt {
    service: string;
    request: unknown;
}

interface Answer {
    result?: unknown;
    error?: string;
    attempt?: Attempt;
}

export class TestCluster implements Declared.TestCluster {
    readonly #child = spawn(path.join(home, "test-cluster"), { stdio: ["pipe", "pipe", "inherit"] });
    readonly #lines = createInterface(this.#child.stdout)[Symbol.asyncIterator]();
    readonly #ended = once(this.#child, "close");
    readonly #services = new Map<string, Service>();
    #latest: Promise<unknown> = Promise.resolve();

    private constructor() {
        this.#child.stdin.on("error", () => undefined); // The end of its output reports that too.
    }

    static async start(
        module: string,
        { seed = 1, boxes = 5, start }: Declared.TestOptions = {},
    ): Promise<TestCluster> {
        let cluster: TestCluster | undefined;
        await withModule(module, (file) =>
            (cluster = new TestCluster()).#ask("start", file, seed, boxes, start?.getTime() ?? null),
        );
        return cluster as TestCluster;
    }

    async close(): Promise<void> {
        await this.#latest;
        this.#keepNodeAlive(true);
        this.#child.stdin.end();
        await this.#ended;
    }

    submit = (process: string, message: string, body: object = {}): Promise<void> =>
        this.#ask("submit", process, message, stringifyJson(body));
    call = <Reply>(process: string, message: string, body: object = {}): Promise<Reply> =>
        this.#ask("call", process, message, stringifyJson(body));
    whyRefused = (process: string, message: string, body: object = {}): Promise<string | null> =>
        this.#ask("whyRefused", process, message, stringifyJson(body));

    deploy = (module: string, drops: string[] = []): Promise<void> =>
        withModule(module, (file) => this.#ask("deploy", file, drops));
    resume = (process: string, { skip = false } = {}): Promise<void> => this.#ask("resume", process, skip);
    cancel = (process: string): Promise<boolean> => this.#ask("cancel", process);
    setTable = (name: string, value: object): Promise<void> => this.#ask("setTable", name, stringifyJson(value));

    serve(service: string, answer: Service): Promise<void> {
        this.#services.set(service, answer);
        return this.#ask("serve", service);
    }

    runUntilSaved = (): Promise<void> => this.#ask("runUntilSaved");
    runFor = (ms: number): Promise<void> => this.#ask("runFor", ms);
    skip = (ms: number): Promise<void> => this.#ask("skip", ms);
    now = (): Promise<number> => this.#ask("now");

    primaryOf = (process: string): Promise<number> => this.#ask("primaryOf", process);
    kill = (box: number): Promise<void> => this.#ask("kill", box);
    restart = (box: number): Promise<void> => this.#ask("restart", box);
    pause = (box: number, ms: number): Promise<void> => this.#ask("pause", box, ms);

    state = <State>(process: string): Promise<State> => this.#ask("state", process);
    output = <Record>(process: string, type: string): Promise<Record[]> => this.#ask("output", process, type);
    isRunning = (process: string): Promise<boolean> => this.#ask("isRunning", process);
    whyParked = (process: string): Promise<string | null> => this.#ask("whyParked", process);
    logs = (process: string): Promise<string[]> => this.#ask("logs", process);

    /** A test that fails before it closes its cluster must still end. */
    #keepNodeAlive(keeps: boolean): void {
        for (const handle of [this.#child, this.#child.stdin as Socket, this.#child.stdout as Socket]) {
            if (keeps) handle.ref();
            else handle.unref();
        }
    }

    /** Requests go one at a time, since the cluster may ask about a service in the middle of one. */
    #ask<Result>(...request: unknown[]): Promise<Result> {
        const answer = this.#latest.then(() => this.#exchange(request));
        this.#latest = answer.catch(() => undefined);
        return answer as Promise<Result>;
    }

    async #exchange(request: unknown[]): Promise<unknown> {
        for (let next = request; ;) {
            const text = stringifyJson(next);
            this.#keepNodeAlive(true);
            this.#child.stdin.write(`${text}\n`);
            const line = await this.#lines.next();
            if (line.done) throw new Error("the test cluster has ended");
            this.#keepNodeAlive(false);
            const { result, error, attempt } = parseJson(line.value) as Answer;
            if (error !== undefined) throw new Error(error);
            if (attempt === undefined) return result;
            next = this.#answerAsService(attempt);
        }
    }

    #answerAsService({ service, request, ...attempt }: Attempt): unknown[] {
        try {
            const reply = this.#services.get(service)?.(request as never, attempt);
            return reply === undefined ? ["fail"] : ["reply", stringifyJson(reply)];
        } catch (refusal) {
            return ["refuse", refusal instanceof Error ? refusal.message : String(refusal)];
        }
    }
}
