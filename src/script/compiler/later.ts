// Which fields of the process a handler can still reach once it has passed a `ctx.state`. If an object that it has
// stored changes and its field is out of reach, the change is lost for certain (runtime/aliases.ts).
import type TS from "typescript";
import type { StateUse } from "../runtime/host.js";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";

/** The async handlers that only Tandem calls. */
function findHandlers(source: Source): Set<TS.Node | undefined> {
    const [handlers, named] = [[] as TS.MethodDeclaration[], new Set<string>()];
    for (const file of source.files) {
        forEachNode(file, (node) => {
            if (!ts.isIdentifier(node) && !ts.isStringLiteralLike(node)) return;
            const { parent, text } = node;
            if (!ts.isMethodDeclaration(parent)) named.add(text);
            else if (/^on[A-Z]/.test(text) && ts.getCombinedModifierFlags(parent) & ts.ModifierFlags.Static)
                handlers.push(parent);
        });
    }
    return new Set(handlers.filter((handler) => !named.has(handler.name.getText())));
}

function passesContextOn(handler: TS.MethodDeclaration): boolean {
    const context = handler.parameters[0]?.name;
    let isPassedOn = !context || !ts.isIdentifier(context);
    forEachNode(handler, (node) => {
        if (node === context || !ts.isIdentifier(node) || node.text !== context?.getText()) return;
        const { parent } = node;
        isPassedOn ||=
            !ts.isPropertyAccessExpression(parent) || (parent.parent as TS.CallExpression).expression !== parent;
    });
    return isPassedOn;
}

/** Where the code begins that can run after this call. */
function startOfRest(call: TS.Node): number {
    let start = call.end;
    for (let node = call; !ts.isFunctionLike(node); node = node.parent)
        if (ts.isIterationStatement(node, false)) start = node.pos;
    return start;
}

function fieldsOf(places: { use: StateUse }[]): string[] | undefined {
    if (places.some(({ use }) => !use.reads)) return undefined;
    return [...new Set(places.flatMap(({ use }) => use.reads ?? []))];
}

export function noteLaterFields(source: Source, uses: Map<TS.Node, StateUse>): void {
    const handlers = findHandlers(source);
    const places = [...uses].map(([call, use]) => ({
        ...{ call, use, handler: ts.findAncestor(call, (node) => handlers.has(node)) },
        // Any other may run at any time.
        isInOrder: handlers.has(ts.findAncestor(call, ts.isFunctionLike)),
    }));
    for (const { call, use, handler } of places.filter((place) => place.isInOrder)) {
        const [usesHelpers, start] = [passesContextOn(handler as TS.MethodDeclaration), startOfRest(call)];
        const reachable = places.filter((place) => (place.handler ? place.handler === handler : usesHelpers));
        use.later = {
            untilReturn: fieldsOf(reachable.filter((place) => !place.isInOrder || place.call.pos >= start)),
            afterReturn: fieldsOf(reachable.filter((place) => !place.isInOrder)),
        };
    }
}
