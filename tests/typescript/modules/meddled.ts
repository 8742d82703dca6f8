// A handler stores an object that has no id, another event meddles with the process, and the handler changes its object.
import type { Context, Flow, Int } from "tandem";

interface Try { what: string }
interface Meddle { what: string }
interface Job { ref: string; status: string; tries: Int }
type Update = (ctx: Flow<Desk>, job: Job, notes: string[]) => unknown;

const pay: Update = (_, job) => (job.status = "paid");
const retry = (desk: Desk) => desk.jobs[1]!.tries++;
const hold = (desk: Desk) => (desk.jobs[1]!.status = "held");

const cases: Record<string, [(desk: Desk) => unknown, Update]> = {
    "lost beside another field": [retry, pay],
    "lost in a list": [(desk) => desk.notes.push("other"), (_, __, notes) => notes.push("own")],
    "lost after a look": [hold, (ctx, job) => { ctx.state((desk) => desk.jobs[1]!.status); job.status = "paid"; }],
    "lost before a count": [hold, (ctx, job) => { job.status = "paid"; ctx.state((desk) => desk.jobs[1]!.tries++); }],
    "lost before an addition": [retry, (ctx, job) => {
        job.status = "paid";
        ctx.state((desk) => desk.jobs.push({ ref: "c", status: "new", tries: 0 }));
    }],
    "dropped by the other": [(desk) => desk.jobs.pop(), pay],
    "changed in both": [retry, (ctx, job) => { job.status = "paid"; ctx.state((desk) => (desk.jobs[1]!.status = "paid")); }],
    "left alone on purpose": [hold, (ctx, job) => {
        job.status = "paid";
        ctx.state((desk) => { for (const each of desk.jobs) if (each.status !== "held") each.status = "paid"; });
    }],
    "added to both lists": [(desk) => desk.notes.push("other"), (ctx, _, notes) => {
        notes.push("own");
        ctx.state((desk) => desk.notes.push("own"));
    }],
    "replaced by the handler": [retry, (ctx, _, notes) => { ctx.state((desk) => { desk.notes = []; }); notes.push("own"); }],
};

export class Desk {
    jobs: Job[] = [{ ref: "a", status: "new", tries: 0 }];
    notes: string[] = [];

    static async onTry(ctx: Flow<Desk>, { what }: Try): Promise<Try> {
        const job = { ref: "b", status: "new", tries: 0 }, notes = ["first"];
        ctx.state((desk) => { desk.jobs.push(job); desk.notes = notes; });
        ctx.send<Meddle>(ctx.self(), { what });
        await ctx.sleep(1000);
        cases[what]![1](ctx, job, notes);
        return { what };
    }
    onMeddle(_: Context, { what }: Meddle) { cases[what]![0](this); }
}
