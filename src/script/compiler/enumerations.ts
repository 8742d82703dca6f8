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
    readonly types = new Set<TS.Type>();
    private readonly opened = new Set<TS.Type>();
    /** What each parameter is given. */
    private readonly given = new Map<TS.Node | undefined, TS.Node[]>();

    constructor(private readonly source: Source) {
        const found: [value: TS.Node, isDeep: boolean][] = [];
        const visit = (node: TS.Node): void => {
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
        for (const [value, isDeep] of found) {
            const values = new Set([value]);
            for (const each of values) {
                this.add(source.checker.getTypeAtLocation(each), isDeep);
                for (const origin of this.originsOf(each)) values.add(origin);
            }
        }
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

    private add(type: TS.Type, isDeep: boolean, depth = 0): void {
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
