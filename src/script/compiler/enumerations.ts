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
    /**
     * Those that arrive in messages, and whose JSON the program compares. A message has its type's order, so a stored
     * object would differ from its own echo if it kept another.
     */
    readonly echoed: TS.Type[];
    /** What each parameter is given. */
    private readonly given = new Map<TS.Node | undefined, TS.Node[]>();

    constructor(private readonly source: Source) {
        const found: [value: TS.Node, isDeep: boolean][] = [];
        const [compared, received] = [[] as TS.Node[], [] as TS.Node[]];
        const visit = (node: TS.Node): void => {
            if (ts.isBinaryExpression(node) && /^[!=]==?$/.test(node.operatorToken.getText())) {
                const sides = [node.left, node.right].flatMap((side) => this.spelledBy(side) ?? []);
                if (sides.length === 2) compared.push(...sides);
            }
            if (ts.isMethodDeclaration(node) && /^on[A-Z]/.test(node.name.getText()))
                received.push(...node.parameters.slice(1));
            if (ts.isCallExpression(node) && /(\.ask|^service)$/.test(node.expression.getText()))
                received.push(...(node.typeArguments?.slice(1) ?? []));
            if (ts.isForInStatement(node)) found.push([node.expression, false]);
            if (!ts.isCallExpression(node) || !node.arguments[0]) return;
            const [callee, { parent }] = [node.expression.getText(), node];
            const isOnlyCounted = ts.isPropertyAccessExpression(parent) && /^(length|includes)$/.test(parent.name.text);
            if (/^(Object\.(keys|values|entries|getOwnPropertyNames)|Reflect\.ownKeys)$/.test(callee) && !isOnlyCounted)
                found.push([node.arguments[0], false]);
            if (callee === "JSON.stringify" && !isInLogOrError(node)) found.push([node.arguments[0], true]);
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
        const inMessages = this.typesOf(received.map((message) => [message, true]));
        this.echoed = [...this.typesOf(compared.map((value) => [value, true]))].filter((type) => inMessages.has(type));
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
    private readonly opened = new Set<TS.Type>();

    constructor(private readonly source: Source) {}

    add(type: TS.Type, isDeep: boolean, depth = 0): void {
        const deepest = 20; // A generic type may be nested without end.
        for (const member of type.isUnion() ? type.types : []) this.add(member, isDeep, depth);
        if (!(type.flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection))) return;
        this.types.add(type);
        if (!isDeep || depth === deepest || this.opened.has(type)) return;
        this.opened.add(type);
        const fields = type.getProperties().filter((field) => !field.declarations?.some(isOfLanguage));
        const parts = [
            type.getNumberIndexType(),
            type.getStringIndexType(),
            ...fields.map((it) => this.source.typeOf(it)),
        ];
        for (const part of parts) if (part) this.add(part, true, depth + 1);
    }
}
