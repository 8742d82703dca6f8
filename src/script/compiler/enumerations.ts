// The objects whose order of keys a program can tell, since it loops over them, spells them as JSON or
// gives them to a package.
import type TS from "typescript";
import { forEachNode, isOfLanguage, withoutWrappers, type Source } from "./source.js";
import { ts } from "./tools.js";

/** Only people read it. */
function isInLogOrError(node: TS.Node): boolean {
    const isLog = (each: TS.Node): boolean =>
        ts.isCallExpression(each) && /^(console\.\w+|ctx\.log)$/.test(each.expression.getText());
    return ts.findAncestor(node, (each) => isLog(each) || ts.isThrowStatement(each)) !== undefined;
}

export class Enumerations {
    readonly types: Set<TS.Type>;
    /** Those that it spells as JSON. They are among `types` only if it tells their order in another way too. */
    readonly spelled: Set<TS.Type>;
    /** Those that come in a message or a reply, or are the `...rest` of one, and so in their type's order. */
    readonly received: Set<TS.Type>;
    /**
     * Those whose JSON the program compares, other than with a constant's. A message has its type's order, and so has
     * what an earlier module stored. An equal object would differ from those if it kept another.
     */
    readonly compared: Set<TS.Type>;
    /** What each parameter is given. */
    private readonly given = new Map<TS.Node | undefined, TS.Node[]>();

    constructor(private readonly source: Source) {
        const found: [value: TS.Node, isDeep: boolean][] = [];
        const compared: TS.Node[] = [];
        const spelled: TS.Node[] = [];
        const received: TS.Node[] = [];
        const rests: TS.BindingElement[] = [];
        const visit = (node: TS.Node): void => {
            if (ts.isMethodDeclaration(node) && /^on[A-Z]/.test(node.name.getText()))
                received.push(...node.parameters.slice(1));
            if (ts.isBinaryExpression(node) && /^[!=]==?$/.test(node.operatorToken.getText())) {
                const sides = [node.left, node.right].flatMap((side) => this.spelledBy(side) ?? []);
                if (sides.length === 2 && !sides.some((side) => this.isConstant(side))) compared.push(...sides);
                else if (sides.length === 2) for (const side of sides) found.push([side, true]);
            }
            if (ts.isBindingElement(node) && node.dotDotDotToken) rests.push(node);
            if (ts.isForInStatement(node)) found.push([node.expression, false]);
            if (!ts.isCallExpression(node) || !node.arguments[0]) return;
            const [callee, { parent }] = [node.expression.getText(), node];
            const isOnlyCounted = ts.isPropertyAccessExpression(parent) && /^(length|includes)$/.test(parent.name.text);
            if (/^(Object\.(keys|values|entries|getOwnPropertyNames)|Reflect\.ownKeys)$/.test(callee) && !isOnlyCounted)
                found.push([node.arguments[0], false]);
            if (callee === "JSON.stringify" && !isInLogOrError(node)) spelled.push(node.arguments[0]);
            if (callee.endsWith(".ask")) received.push(...(node.typeArguments?.slice(1) ?? []));
            const called = source.checker.getResolvedSignature(node)?.declaration;
            if (called && source.isOfPackage(called))
                for (const argument of node.arguments) found.push([argument, true]);
            const parameters = called?.parameters ?? [];
            node.arguments.slice(0, parameters.length).forEach((argument, place) => {
                if (!this.given.has(parameters[place])) this.given.set(parameters[place], []);
                this.given.get(parameters[place])?.push(argument);
            });
        };
        for (const file of source.files) forEachNode(file, visit);
        this.types = this.typesOf(found);
        this.spelled = this.typesOf(spelled.map((value) => [value, true]));
        this.received = this.typesOf(received.map((value) => [value, true]));
        for (const { parent, name } of rests) {
            if (this.received.has(source.checker.getTypeAtLocation(parent)))
                this.received.add(source.checker.getTypeAtLocation(name));
        }
        this.compared = this.typesOf(compared.map((value) => [value, true]));
    }

    private isConstant(value: TS.Node): boolean {
        const variable = this.source.checker.getSymbolAtLocation(value);
        const declaration = variable && this.source.resolve(variable).valueDeclaration;
        return (
            !!declaration && ts.isVariableDeclaration(declaration) && !ts.findAncestor(declaration, ts.isFunctionLike)
        );
    }

    /** The value of which this is the JSON. */
    private spelledBy(text: TS.Node): TS.Node | undefined {
        const calls = [text, ...this.originsOf(text)].filter(ts.isCallExpression);
        return calls.find((call) => call.expression.getText() === "JSON.stringify")?.arguments[0];
    }

    private typesOf(found: [value: TS.Node, isDeep: boolean][]): Set<TS.Type> {
        const reach = new Reach(this.source);
        for (const [value, isDeep] of found) {
            const values = new Set([value]);
            for (const each of values) {
                reach.add(this.source.checker.getTypeAtLocation(each), isDeep);
                for (const origin of this.originsOf(each)) values.add(origin);
            }
        }
        return reach.types;
    }

    /** A value may have had another type before it was cast, spread, or given to a variable or a helper. */
    private originsOf(value: TS.Node): readonly TS.Node[] {
        if (withoutWrappers(value) !== value) return [withoutWrappers(value)];
        if (ts.isObjectLiteralExpression(value))
            return value.properties.filter(ts.isSpreadAssignment).map(({ expression }) => expression);
        const declaration = this.source.checker.getSymbolAtLocation(value)?.valueDeclaration;
        const initializer = declaration && ts.isVariableDeclaration(declaration) && declaration.initializer;
        return initializer ? [initializer] : (this.given.get(declaration) ?? []);
    }
}

/** Some types, and all that they hold. */
class Reach {
    readonly types = new Set<TS.Type>();
    /** By the generic type that they are made from, if the program or a package declares it. */
    private readonly opened = new Map<TS.Symbol | TS.Type, Set<TS.Type>>();

    constructor(private readonly source: Source) {}

    add(type: TS.Type, isDeep: boolean, depth = 0): void {
        const [deepest, mostOfOneGeneric] = [20, 200]; // A generic type may be nested, and branch, without end.
        for (const member of type.isUnion() ? type.types : []) this.add(member, isDeep, depth);
        if (!(type.flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection))) return;
        this.types.add(type);
        const symbol = type.getSymbol();
        const family = symbol && !symbol.declarations?.some(isOfLanguage) ? symbol : type;
        const opened = this.opened.get(family) ?? new Set<TS.Type>();
        if (!isDeep || depth === deepest || opened.has(type) || opened.size === mostOfOneGeneric) return;
        this.opened.set(family, opened.add(type));
        const fields = type.getProperties().filter((field) => !field.declarations?.some(isOfLanguage));
        const parts = [
            type.getNumberIndexType(),
            type.getStringIndexType(),
            ...fields.map((it) => this.source.typeOf(it)),
        ];
        for (const part of parts) if (part) this.add(part, true, depth + 1);
    }
}
