// Small programs of one class, each of which is a module of its own.
import { loadInNode } from "./in_node.js";
import { buildText, TestCluster, type Cluster } from "./support.js";

export const withTypes = (
    program: string,
): string => `import { Store, type Context, type Flow, type Int } from "tandem";
    interface Go {} interface Meddle {} interface Told { text: string }
    interface Parcel { id: string; stage: string } interface Ticket { seat: string; price: Int }
    ${program}`;

export const build = (program: string): Promise<string> => buildText(withTypes(program));

/** `onGo` runs the body, in which `meddle()` waits for the event `onMeddle`. */
export const process = (members: string, body: string, meddling = ""): string => `export class P {
    static options = { ignoresLate: ["Go"] };
    ${members}
    onMeddle(_: Context, __: Meddle): Go { ${meddling}; return {}; }
    static async onGo(ctx: Flow<P>, _: Go): Promise<Told> {
        const meddle = () => ctx.ask<Meddle, Go>(ctx.self(), {}, 5000);
        const parcel = { id: "x", stage: "new" }, ticket = { seat: "1a", price: 5 };
        let text = "right";
        ${body};
        ctx.emit<Told>({ text });
        return { text };
    }
}`;

export async function answerOfNode(program: string): Promise<unknown> {
    const P = loadInNode(withTypes(program), "P");
    const p = new P();
    const ctx = {
        self: () => "p/1",
        emit: () => undefined,
        sleep: () => Promise.resolve(),
        ask: () => Promise.resolve().then(() => p.onMeddle?.(ctx, {})),
        state: (use: (it: object) => unknown) => use(p),
    };
    return await P.onGo?.(ctx, {});
}

export async function withModule(module: string, use: (cluster: Cluster) => Promise<void>): Promise<void> {
    const cluster = await TestCluster.start(module, { boxes: 3 });
    try {
        await use(cluster);
    } finally {
        await cluster.close();
    }
}

export const withCluster = async (program: string, use: (cluster: Cluster) => Promise<void>): Promise<void> =>
    withModule(await build(program), use);

export async function deployWhileWaiting(cluster: Cluster, program: string, drops: string[] = []): Promise<void> {
    await cluster.submit("p/1", "Go");
    await cluster.runUntilSaved();
    await cluster.deploy(await build(program), drops);
}
