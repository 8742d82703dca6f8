// What the compiler must know of `ctx.receive`, and of the class that a waiting call is made for.
import type TS from "typescript";
import type { TypeId } from "./plan.js";
import type { Shapes } from "./shapes.js";
import { forEachNode, isOfLanguage, type Source } from "./source.js";
import { ts } from "./tools.js";

export interface Received {
    type: TypeId;
    call: TS.CallExpression;
}

/** As in runtime/scopes.ts. */
const wholeHandler = "0";

function classOfFlow({ checker }: Source, { expression }: TS.CallExpression): TS.Type | undefined {
    if (!ts.isPropertyAccessExpression(expression)) return undefined;
    return (checker.getTypeAtLocation(expression.expression) as TS.TypeReference).typeArguments?.[0];
}

/** The name of the class in the `Flow<...>` whose method this calls. */
export function ownerOf(source: Source, shapes: Shapes, call: TS.CallExpression): string | undefined {
    const owner = classOfFlow(source, call);
    return owner?.getSymbol()?.valueDeclaration ? shapes.nameOf(owner) : undefined;
}

/** The class of the handler whose own context the call is made on, unless some code may give that handler another. */
function classOfHandler(source: Source, { expression }: TS.CallExpression): TS.Node | undefined {
    if (!ts.isPropertyAccessExpression(expression)) return undefined;
    const parameter = source.checker.getSymbolAtLocation(expression.expression)?.valueDeclaration;
    const method = parameter && ts.isParameter(parameter) ? parameter.parent : undefined;
    if (!method || !ts.isMethodDeclaration(method) || !/^on[A-Z]/.test(method.name.getText())) return undefined;
    const uses: TS.Node[] = [];
    const noteUse = (node: TS.Node): void => {
        if (ts.isPropertyAccessExpression(node) && node.name.text === method.name.getText()) uses.push(node);
    };
    for (const file of source.files) forEachNode(file, noteUse);
    return uses.length === 0 && ts.isClassDeclaration(method.parent) ? method.parent : undefined;
}

/** Whether a handler of that class can come to this call. `classes` are those that the entry file exports. */
export function mayBeMadeFor(source: Source, call: TS.CallExpression, process: TS.Type, classes: TS.Symbol[]): boolean {
    const owner = classOfFlow(source, call);
    const symbol = owner?.getSymbol();
    // A Flow of a class that is no process, such as a base class, may be that of any.
    if (!owner || !symbol || !classes.includes(symbol)) return true;
    const descendsFrom = (type: TS.Type, base: TS.Node | undefined): boolean =>
        type.getSymbol()?.valueDeclaration === base ||
        (type.getBaseTypes() ?? []).some((each) => descendsFrom(each, base));
    if (descendsFrom(process, symbol.valueDeclaration)) return true;
    // TypeScript lets a Flow pass for that of another class, if it has that class's members.
    const home = classOfHandler(source, call);
    return home ? descendsFrom(process, home) : source.checker.isTypeAssignableTo(process, owner);
}

function findPause(node: TS.Node): TS.Node | undefined {
    if (ts.isAwaitExpression(node) || ts.isYieldExpression(node)) return node;
    return ts.isFunctionLike(node) ? undefined : ts.forEachChild(node, findPause);
}

/**
 * A receive that has lost a race would take a message that nothing waits for. One that is written within the race, or in
 * a function that the race calls, has no other listener, so it ends with that race.
 */
export class Races {
    /** Each race's variable, which tells one run of it from another. */
    readonly #variables = new Map<TS.Node, string>();

    constructor(private readonly source: Source) {}

    /** The code of an array with the races that the receive is written in. */
    around(receive: TS.CallExpression): string {
        const races = this.#racesAround(receive);
        const pause = races.map(findPause).find((each) => each !== undefined);
        if (pause) this.source.fail(pause, "a race that has a receive in it cannot await. Await this before the race");
        const variables = races.map((race) => this.#variableOf(race));
        return `[${[...variables, ...(this.#isRacedAsVariable(receive) ? [wholeHandler] : [])].join(", ")}]`;
    }

    /** For a program that has receives: any of its own functions that a race calls may begin one. */
    followCalls(): void {
        const { source } = this;
        const visit = (node: TS.Node): void => {
            if (!ts.isCallExpression(node) && !ts.isNewExpression(node)) return;
            const races = this.#racesAround(node).filter((race) => race !== node && !findPause(race));
            if (races.length === 0) return;
            const called = source.checker.getResolvedSignature(node)?.declaration;
            const takesFunction = node.arguments?.some(
                (each) => !ts.isFunctionLike(each) && this.#typeOf(each).getCallSignatures().length > 0,
            );
            if (called && (source.isTandems(called) || (isOfLanguage(called) && !takesFunction))) return;
            const variables = races.map((race) => this.#variableOf(race)).join(", ");
            for (const context of node.arguments?.filter((each) => this.#isFlow(each)) ?? []) {
                source.insert(node.getSourceFile(), context.getStart(), `__tandemInRaces([${variables}], `);
                source.insert(node.getSourceFile(), context.end, ")");
            }
        };
        for (const file of source.files) forEachNode(file, visit);
    }

    /** Call it last. A race that is a function's body would otherwise enclose the mark at the start of that body. */
    wrap(): void {
        for (const [race, variable] of this.#variables) {
            this.source.insert(race.getSourceFile(), race.getStart(), `__tandemRace((${variable}) => `);
            this.source.insert(race.getSourceFile(), race.end, ")");
        }
    }

    #typeOf(node: TS.Node): TS.Type {
        return this.source.checker.getTypeAtLocation(node);
    }

    #isFlow(node: TS.Node): boolean {
        const symbol = ts.isSpreadElement(node) ? undefined : this.#typeOf(node).getSymbol();
        return symbol?.name === "Flow" && this.source.isTandems(symbol.declarations?.[0]);
    }

    #racesAround(inner: TS.Node): TS.Node[] {
        const races: TS.Node[] = [];
        for (let node = inner; !ts.isSourceFile(node); node = node.parent) if (this.#isRace(node)) races.push(node);
        return races;
    }

    /** It may then have lost that race, and have no listener, by the time that its handler ends. */
    #isRacedAsVariable(receive: TS.Node): boolean {
        const holder = ts.findAncestor(
            receive,
            (node) => ts.isVariableDeclaration(node) || ts.isAwaitExpression(node) || ts.isFunctionLike(node),
        );
        if (!holder || !ts.isVariableDeclaration(holder)) return false;
        const uses: TS.Node[] = [];
        forEachNode(ts.findAncestor(holder, ts.isFunctionLike) ?? holder, (node) => {
            if (ts.isIdentifier(node) && node.text === holder.name.getText()) uses.push(node);
        });
        return uses.some((use) => this.#racesAround(use).length > 0);
    }

    #variableOf(race: TS.Node): string {
        const variable = this.#variables.get(race) ?? `__tandemRace${this.#variables.size}`;
        this.#variables.set(race, variable);
        return variable;
    }

    #isRace(node: TS.Node): boolean {
        const declaration = ts.isCallExpression(node) && this.source.checker.getResolvedSignature(node)?.declaration;
        if (!declaration || !isOfLanguage(declaration)) return false;
        return /^(race|any)$/.test(ts.getNameOfDeclaration(declaration)?.getText() ?? "");
    }
}
