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

/** Whether the code has one of these calls, or plainly calls a function that does. */
function leadsToAny({ checker }: Source, start: TS.Node, calls: Set<TS.Node>): boolean {
    const reached = new Set([start]);
    for (const code of reached) {
        forEachNode(code, (node) => {
            if (calls.has(node)) reached.add(node);
            else if (ts.isCallExpression(node)) reached.add(checker.getResolvedSignature(node)?.declaration ?? start);
        });
    }
    return [...calls].some((call) => reached.has(call));
}

/**
 * A receive that has lost a race would take a message that nothing waits for. One that is written within the race, or in
 * a function that the race calls, has no other listener, so it ends with that race.
 */
export class Races {
    /** Each race's variable, which tells one run of it from another. */
    readonly #variables = new Map<TS.Node, string>();
    /** The expressions that give a race a promise by calling the program's functions. Each has a variable too. */
    readonly #branches = new Map<TS.Node, { variable: string; ofRace: string }>();

    constructor(private readonly source: Source) {}

    /** The code of an array with the races that the receive is written in. */
    around(receive: TS.CallExpression): string {
        const races = this.#racesAround(receive);
        const pause = races.map(findPause).find((each) => each !== undefined);
        if (pause) this.#refusePause(pause);
        const variables = races.map((race) => this.#variableOf(race));
        return `[${[...variables, ...(this.#isRacedAsVariable(receive) ? [wholeHandler] : [])].join(", ")}]`;
    }

    /** For a program that has receives: any of its own functions that a race calls may begin one. */
    followCalls(received: Received[]): void {
        const { source } = this;
        const visit = (node: TS.Node): void => {
            if (!ts.isCallExpression(node) && !ts.isNewExpression(node)) return;
            const races = this.#racesAround(node.parent);
            if (races.length === 0 || !this.#mayCallProgram(node)) return;
            const pause = races.map(findPause).find((each) => each !== undefined);
            if (pause && leadsToAny(source, node, new Set(received.map(({ call }) => call)))) this.#refusePause(pause);
            const branches = races.flatMap((race) => (findPause(race) ? [] : (this.#branchOf(race, node) ?? [])));
            for (const context of branches.length > 0 ? (node.arguments ?? []) : []) {
                if (!this.#isFlow(context)) continue;
                source.insert(node.getSourceFile(), context.getStart(), `__tandemInBranches([${branches.join()}], `);
                source.insert(node.getSourceFile(), context.end, ")");
            }
        };
        for (const file of source.files) forEachNode(file, visit);
    }

    /** Call it last. A race that is a function's body would otherwise enclose the mark at the start of that body. */
    wrap(): void {
        for (const [branch, { variable, ofRace }] of this.#branches) {
            this.source.insert(
                branch.getSourceFile(),
                branch.getStart(),
                `__tandemBranch(${ofRace}, (${variable}) => `,
            );
            this.source.insert(branch.getSourceFile(), branch.end, ")");
        }
        for (const [race, variable] of this.#variables) {
            this.source.insert(race.getSourceFile(), race.getStart(), `__tandemRace((${variable}) => `);
            this.source.insert(race.getSourceFile(), race.end, ")");
        }
    }

    #typeOf(node: TS.Node): TS.Type {
        return this.source.checker.getTypeAtLocation(node);
    }

    #refusePause(pause: TS.Node): never {
        return this.source.fail(pause, "a race that has a receive in it cannot await. Await this before the race");
    }

    #mayCallProgram(call: TS.CallExpression | TS.NewExpression): boolean {
        const called = this.source.checker.getResolvedSignature(call)?.declaration;
        if (!called || !isOfLanguage(called)) return !this.source.isTandems(called);
        const isNamedFunction = (node: TS.Node): boolean =>
            !ts.isFunctionLike(node) && this.#typeOf(node).getCallSignatures().length > 0;
        return call.arguments?.some(isNamedFunction) ?? false;
    }

    /**
     * The variable of the outermost call around this one that gives the race a promise. Without one, this call may give
     * a list or an object. It is then a branch too, but its context stays unbound, since the winner may be sharing it.
     */
    #branchOf(race: TS.Node, call: TS.Node): string | undefined {
        let branch: TS.Node | undefined;
        for (let node = call; node !== race; node = node.parent) {
            if ((ts.isCallExpression(node) || ts.isNewExpression(node)) && this.#propertyOf(node, "then"))
                branch = node;
        }
        const givesPromise = branch !== undefined;
        branch ??= call;
        if (findPause(branch) || ts.isOptionalChain(branch.parent)) return undefined;
        const variable = this.#branches.get(branch)?.variable ?? `__tandemBranch${this.#branches.size}`;
        this.#branches.set(branch, { variable, ofRace: this.#variableOf(race) });
        return givesPromise ? variable : undefined;
    }

    #propertyOf(node: TS.Node, name: string): TS.Symbol | undefined {
        return this.source.checker.getApparentType(this.#typeOf(node).getNonNullableType()).getProperty(name);
    }

    #isFlow(node: TS.Node): boolean {
        return !ts.isSpreadElement(node) && this.source.isTandems(this.#propertyOf(node, "receive")?.declarations?.[0]);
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
