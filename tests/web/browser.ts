// Drives a headless Chromium over its DevTools pipe. Set CHROMIUM if the program has another name.
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Readable, Writable } from "node:stream";
import { eventually } from "./cluster.js";

interface Message {
    id?: number;
    method?: string;
    params?: unknown;
    result?: unknown;
    error?: { message: string };
}

const flags = [
    "--headless",
    "--remote-debugging-pipe",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-sync",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];

export class Browser {
    /** Exceptions that the page did not catch. */
    readonly errors: unknown[] = [];
    readonly requested = new Set<string>();
    private readonly profile = mkdtempSync(join(tmpdir(), "tandem-chromium-"));
    private readonly child: ChildProcess;
    private readonly calls = new Map<number, (message: Message) => void>();
    private sessionId: string | undefined;

    private constructor(moreFlags: string[]) {
        this.child = spawn(
            process.env.CHROMIUM ?? "chromium",
            [...flags, ...moreFlags, `--user-data-dir=${this.profile}`, "about:blank"],
            { stdio: ["ignore", "ignore", "pipe", "pipe", "pipe"] },
        );
    }

    static async open(url: string, ...moreFlags: string[]): Promise<Browser> {
        const browser = new Browser(moreFlags);
        browser.listen();
        const target = await browser.call("Target.createTarget", { url: "about:blank" });
        const attached = await browser.call("Target.attachToTarget", { ...(target as object), flatten: true });
        browser.sessionId = (attached as { sessionId: string }).sessionId;
        await browser.call("Runtime.enable");
        await browser.call("Network.enable");
        await browser.resize(1440, 1000);
        await browser.call("Page.navigate", { url });
        return browser;
    }

    async call(method: string, params: object = {}): Promise<unknown> {
        const id = this.calls.size + 1;
        const answer = new Promise<Message>((resolve) => this.calls.set(id, resolve));
        (this.child.stdio[3] as Writable).write(
            `${JSON.stringify({ id, method, params, sessionId: this.sessionId })}\0`,
        );
        const { result, error } = await answer;
        if (error) throw new Error(`${method}: ${error.message}`);
        return result;
    }

    async evaluate(expression: string): Promise<unknown> {
        const answer = await this.call("Runtime.evaluate", { expression, awaitPromise: true, returnByValue: true });
        const { result, exceptionDetails } = answer as {
            result: { value: unknown; description?: string };
            exceptionDetails?: object;
        };
        if (exceptionDetails) throw new Error(result.description);
        return result.value;
    }

    /** Waits until an element is visible with such text, and returns the text. */
    async sees(selector: string, pattern: RegExp | string = ""): Promise<string> {
        let text = "";
        await eventually(async () => {
            const shown = await this.on(selector, "element.checkVisibility() && element.innerText");
            text = String(shown);
            const matches = typeof pattern === "string" ? text.includes(pattern) : pattern.test(text);
            if (shown === false || !matches) throw new Error(`${selector} shows ${text}, not ${String(pattern)}`);
        });
        return text;
    }

    count(selector: string): Promise<unknown> {
        return this.evaluate(`document.querySelectorAll(${JSON.stringify(selector)}).length`);
    }

    async click(selector: string): Promise<void> {
        await this.sees(selector);
        await this.on(selector, "element.click()");
    }

    /** Types into a field in place of its text, and presses Enter. */
    async enter(selector: string, text: string): Promise<void> {
        await this.sees(selector);
        await this.on(selector, "(element.focus(), element.select())");
        await this.call("Input.insertText", { text });
        await this.call("Input.dispatchKeyEvent", {
            type: "keyDown",
            key: "Enter",
            windowsVirtualKeyCode: 13,
            text: "\r",
        });
    }

    async resize(width: number, height: number): Promise<void> {
        await this.call("Emulation.setDeviceMetricsOverride", { width, height, deviceScaleFactor: 1, mobile: false });
    }

    /** Saves NAME.png in the folder that TANDEM_SCREENSHOTS names, if it is set. */
    async screenshot(name: string): Promise<void> {
        const folder = process.env.TANDEM_SCREENSHOTS;
        if (folder === undefined) return;
        const { data } = (await this.call("Page.captureScreenshot")) as { data: string };
        writeFileSync(join(folder, `${name}.png`), data, "base64");
    }

    async close(): Promise<void> {
        // Its helper processes write to the profile until they end, and its stderr closes only then.
        void this.call("Browser.close");
        await once(this.child, "close");
        rmSync(this.profile, { recursive: true, force: true });
    }

    private on(selector: string, expression: string): Promise<unknown> {
        return this.evaluate(`((element) => ${expression})(document.querySelector(${JSON.stringify(selector)}))`);
    }

    private listen(): void {
        this.child.stderr?.resume();
        let unfinished = "";
        (this.child.stdio[4] as Readable).setEncoding("utf8").on("data", (text: string) => {
            const messages = (unfinished + text).split("\0");
            unfinished = messages.pop() ?? "";
            for (const message of messages) this.receive(JSON.parse(message) as Message);
        });
    }

    private receive(message: Message): void {
        if (message.id !== undefined) this.calls.get(message.id)?.(message);
        if (message.method === "Runtime.exceptionThrown") this.errors.push(message.params);
        if (message.method === "Network.requestWillBeSent") {
            this.requested.add(new URL((message.params as { request: { url: string } }).request.url).origin);
        }
    }
}
