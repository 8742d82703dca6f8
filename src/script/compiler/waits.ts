// What the compiler must know of `ctx.receive`, and of the class that a waiting call is made for.
import type TS from "typescript";
import type { TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { isOfLanguage, type Source } from "./source.js";
import { ts } from "./tools.js";

export interface Received {
    type: TypeId;
    /** Undefined for a helper that takes any Flow, and so may wait for any class. */
    owner?: string;
}

/** The name of the class in the `Flow<...>` whose method this calls. */
export function ownerOf({ checker }: Source, shapes: Shapes, { expression }: TS.CallExpression): string | undefined {
    if (!ts.isPropertyAccessExpression(expression)) return undefined;
    const owner = (checker.getTypeAtLocation(expression.expression) as TS.TypeReference).typeArguments?.[0];
    return owner?.getSymbol()?.valueDeclaration ? shapes.nameOf(owner) : undefined;
}

function findPause(node: TS.Node): TS.Node | undefined {
    if (ts.isAwaitExpression(node) || ts.isYieldExpression(node)) return node;
    return ts.isFunctionLike(node) ? undefined : ts.forEachChild(node, findPause);
}

/**
 * A receive that has lost a race would take a message that nothing waits for. One that is written within the race has
 * no other listener, so it ends with that race.
 */
export class Races {
    /** Each race's variable, which tells one run of it from another. */
    readonly #variables = new Map<TS.Node, string>();

    constructor(private readonly source: Source) {}

    /** The code of an array with the races that the receive is written in. */
    around(receive: TS.CallExpression): string {
        const variables: string[] = [];
        for (let node: TS.Node = receive; !ts.isSourceFile(node); node = node.parent) {
            if (this.#isRace(node)) variables.push(this.#variables.get(node) ?? this.#add(node));
        }
        return `[${variables.join(", ")}]`;
    }

    /** Call it last. A race that is a function's body would otherwise enclose the mark at the start of that body. */
    wrap(): void {
        for (const [race, variable] of this.#variables) {
            this.source.insert(race.getSourceFile(), race.getStart(), `__tandemRace((${variable}) => `);
            this.source.insert(race.getSourceFile(), race.end, ")");
        }
    }

    #add(race: TS.Node): string {
        const pause = findPause(race);
        if (pause) this.source.fail(pause, "a race that has a receive in it cannot await. Await this before the race");
        const variable = `__tandemRace${this.#variables.size}`;
        this.#variables.set(race, variable);
        return variable;
    }

    #isRace(node: TS.Node): boolean {
        const declaration = ts.isCallExpression(node) && this.source.checker.getResolvedSignature(node)?.declaration;
        if (!declaration || !isOfLanguage(declaration)) return false;
        return /^(race|any)$/.test(ts.getNameOfDeclaration(declaration)?.getText() ?? "");
    }
}
