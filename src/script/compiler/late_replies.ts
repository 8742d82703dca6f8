// A reply that comes after its ask has timed out says that the call took effect after all. A class that could go on
// after such a timeout must therefore handle that reply, or say that it may be dropped.
import type TS from "typescript";
import type { ProcessPlan, TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";
import { ownerOf } from "./waits.js";

/** Otherwise a timeout parks the process. So does a late reply that nothing provides for, should this miss a way. */
function canCatch({ files }: Source): boolean {
    let isFound = false;
    for (const file of files) {
        forEachNode(file, (node) => {
            const method = ts.isPropertyAccessExpression(node) ? node.name.text : "";
            const module = ts.isImportDeclaration(node) ? (node.moduleSpecifier as TS.StringLiteral).text : "tandem";
            isFound ||= ts.isTryStatement(node) || /^(catch|then|allSettled|any|race)$/.test(method);
            isFound ||= module !== "tandem" && !module.startsWith(".");
        });
    }
    return isFound;
}

/** The handler itself awaits it, outside any `try`, so its timeout ends the handler. */
function isPlainlyAwaited(ask: TS.Node): boolean {
    const around = ts.findAncestor(ask, (node) => ts.isFunctionLike(node) || ts.isTryStatement(node));
    const isHandler = around !== undefined && ts.isMethodDeclaration(around) && /^on[A-Z]/.test(around.name.getText());
    return isHandler && (ts.isAwaitExpression(ask.parent) || ts.isReturnStatement(ask.parent));
}

/** `owner` is the name of the class in the `Flow<...>` that asks. */
function findAsks(source: Source, shapes: Shapes): { call: TS.Node; reply: TypeId; owner?: string }[] {
    const { checker } = source;
    const argumentOf = (generic: TS.Type): TS.Type | undefined => (generic as TS.TypeReference).typeArguments?.[0];
    const calls: TS.CallExpression[] = [];
    for (const file of source.files) forEachNode(file, (node) => ts.isCallExpression(node) && calls.push(node));
    return calls.flatMap((call) => {
        const signature = checker.getResolvedSignature(call);
        const declaration = signature?.declaration;
        if (!declaration || !source.isTandems(declaration) || ts.getNameOfDeclaration(declaration)?.getText() !== "ask")
            return [];
        const reply = shapes.message(argumentOf(signature.getReturnType()) as TS.Type, call);
        return { call, reply, owner: ownerOf(source, shapes, call) };
    });
}

export function requireLateRepliesProvidedFor(source: Source, shapes: Shapes, processes: ProcessPlan[]): void {
    if (!canCatch(source)) return;
    const waiting = processes.filter(({ handlers }) => handlers.some(({ isAsync }) => isAsync));
    for (const { call, reply, owner } of findAsks(source, shapes)) {
        if (isPlainlyAwaited(call)) continue;
        // A helper that takes any Flow may ask for any class.
        const named = waiting.filter(({ state }) => shapes.at(state).name === owner);
        for (const { state, handlers, ignoresLate } of named.length > 0 ? named : waiting) {
            const [asker = "", name = ""] = [shapes.at(state).name, shapes.at(reply).name];
            if (ignoresLate.includes(name) || handlers.some((each) => each.takes === reply && each.takesLateReplies))
                continue;
            source.fail(
                call,
                `${asker} asks for ${name}, which may come after the ask has timed out. Add the handler onLate${name}, or say that such a reply may be dropped with static options = { ignoresLate: ["${name}"] }`,
            );
        }
    }
}
