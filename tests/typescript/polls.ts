// A process of one handler, which receives `Yes` and `No`, and emits what it is given to `note`.
import assert from "node:assert/strict";
import { buildText, TestCluster, type Cluster } from "./support.js";

export const buildPoll = (body: string): Promise<string> =>
    buildText(`import type { Flow } from "tandem";
        interface Open {} interface Yes { by: string } interface No { by: string } interface Note { text: string }
        export class Poll {
            static async onOpen(ctx: Flow<Poll>, _: Open): Promise<void> {
                const note = (vote: Yes | No | void) => ctx.emit<Note>({ text: vote ? vote.by : "none" });
                ${body}
            }
        }`);

export const startPoll = async (body: string): Promise<Cluster> => openPoll(await buildPoll(body));

export async function openPoll(module: string): Promise<Cluster> {
    const cluster = await TestCluster.start(module);
    await cluster.submit("poll/1", "Open");
    await cluster.runFor(1000);
    return cluster;
}

export async function closePoll(cluster: Cluster): Promise<string[]> {
    await cluster.runFor(20_000);
    assert.equal(await cluster.whyParked("poll/1"), null);
    assert.equal(await cluster.cancel("poll/1"), false);
    const notes = await cluster.output<{ text: string }>("poll/1", "Note");
    await cluster.close();
    return notes.map(({ text }) => text);
}
