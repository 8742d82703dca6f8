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

/**
 * A receive that has lost a race would take a message that nothing waits for. One that is written within the race has
 * no other listener, so it ends with that race.
 */
export class Races {
    readonly #numbers = new Map<TS.Node, number>();

    constructor(private readonly source: Source) {}

    /** Zero if the receive is in none. */
    around(receive: TS.CallExpression): number {
        const race = ts.findAncestor(receive.parent, (node) => (ts.isStatement(node) ? "quit" : this.#isRace(node)));
        if (!race) return 0;
        if (!this.#numbers.has(race)) {
            this.#numbers.set(race, this.#numbers.size + 1);
            this.source.insert(race.getSourceFile(), race.getStart(), `__tandemRace(${this.#numbers.size}, `);
            this.source.insert(race.getSourceFile(), race.end, ")");
        }
        return this.#numbers.get(race) ?? 0;
    }

    #isRace(node: TS.Node): boolean {
        const declaration = ts.isCallExpression(node) && this.source.checker.getResolvedSignature(node)?.declaration;
        if (!declaration || !isOfLanguage(declaration)) return false;
        return /^(race|any)$/.test(ts.getNameOfDeclaration(declaration)?.getText() ?? "");
    }
}
