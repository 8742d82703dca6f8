// The real cluster that web_test.cpp started for this test file and described on standard input.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions, type Int64 } from "tandem-client";

export interface Box {
    name: string;
    endpoint: string;
    group: number;
    certificate: string;
}

export interface Types {
    tally: {
        state: { total: Int64; note: string };
        inputs: { Add: { amount: Int64 }; Note: { text: string } };
        outputs: { Total: { total: Int64 }; Note: { text: string } };
    };
}

export const { token, boxes, steering } = JSON.parse(readFileSync(0, "utf8")) as {
    token: string;
    boxes: Box[];
    /** The URL that steers its OpenID provider, if it has one. */
    steering?: string;
};
export const endpoints = boxes.map((box) => box.endpoint);

export function boxNamed(name: string | undefined): Box {
    return boxes.find((box) => box.name === name) ?? assert.fail(`there is no box ${String(name)}`);
}

/** A client that starts on the given box. */
export function connect(first = boxNamed("b0"), options: ClientOptions = {}): Client<Types> {
    const client = new Client<Types>({ endpoints: [first.endpoint], token }, options);
    client.setEndpoints(endpoints);
    return client;
}

/** A silent death: the box's connections stay open, and nothing answers. */
export function freeze(box: Box): void {
    process.kill(-box.group, "SIGSTOP");
}

export function thaw(box: Box): void {
    process.kill(-box.group, "SIGCONT");
}

export async function eventually(check: () => Promise<void> | void): Promise<void> {
    const deadline = performance.now() + 60_000;
    for (;;) {
        try {
            await check();
            return;
        } catch (error) {
            if (performance.now() > deadline) throw error;
        }
        await sleep(50);
    }
}

export async function administer(method: string, path: string, body?: object): Promise<unknown> {
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch(boxNamed("b0").endpoint + path, { method, headers, body: JSON.stringify(body) });
    assert.equal(response.status, 200);
    return response.json();
}

/** Returns once every box knows the new token, which can only read. */
export async function makeReadToken(name: string): Promise<string> {
    const made = (await administer("POST", "/v1/tokens", { name, role: "read" })) as { token: string };
    for (const endpoint of endpoints) {
        await eventually(async () => {
            await new Client({ endpoints: [endpoint], token: made.token }).status();
        });
    }
    return made.token;
}
