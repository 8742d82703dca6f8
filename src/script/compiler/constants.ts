// The module's variables that a function uses. Their text need not show their values, which may come from a JSON file
// or be filled in by the top level. So the runtime hashes the values themselves (runtime/constants.ts).
import type TS from "typescript";
import type { Constant } from "../runtime/host.js";
import type { Source } from "./source.js";
import { ts } from "./tools.js";

function isOfTopLevel(declaration: TS.Node): boolean {
    const isScope = (node: TS.Node): boolean =>
        ts.isFunctionLike(node) || ts.isClassLike(node) || ts.isIterationStatement(node, false) || "statements" in node;
    return ts.findAncestor(declaration.parent, isScope) === declaration.getSourceFile();
}

export class Constants {
    /** By the key of each, an expression that gives it at the end of that file. */
    private readonly readers = new Map<TS.SourceFile, Map<string, string>>();

    constructor(private readonly source: Source) {}

    /** The variable of this name, or the class of a static `this`, with the properties that are read of it here. */
    find(name: TS.Node, symbol: TS.Symbol): Constant | undefined {
        const [file, local] = [name.getSourceFile(), symbol.valueDeclaration ?? symbol.declarations?.[0]];
        if (local?.getSourceFile() !== file || !isOfTopLevel(local) || local === name.parent) return undefined;
        let [text, last] = [
            ts.isIdentifier(name) ? name.text : ts.getNameOfDeclaration(local)?.getText(),
            this.source.resolve(symbol) as TS.Symbol | undefined,
        ];
        if (text === undefined) return undefined;
        let isNamespace = ts.isNamespaceImport(local) || isModule(last);
        const declaration = last?.valueDeclaration;
        if (this.source.isTandems(declaration)) return undefined;
        const path: string[] = [];
        let node = name.parent;
        for (; ts.isPropertyAccessExpression(node); node = node.parent) {
            const property = this.source.checker.getSymbolAtLocation(node.name);
            if (property && property.flags & ts.SymbolFlags.Method) break;
            if (isNamespace) text += `.${node.name.text}`;
            else path.push(node.name.text);
            last = property && this.source.resolve(property);
            isNamespace &&= isModule(last);
        }
        const isOfPackage = last?.valueDeclaration && this.source.isOfPackage(last.valueDeclaration);
        if (last && !isOfPackage && isCode(last, node)) return undefined;
        const isCallable = (last?.flags ?? 0) & (ts.SymbolFlags.Function | ts.SymbolFlags.Class);
        if (isNamespace && !isCallable) text = `({ ...${text} })`; // It has only getters.
        const key = `${this.source.files.indexOf(file)} ${text}`;
        this.readers.set(file, (this.readers.get(file) ?? new Map<string, string>()).set(key, text));
        return [key, ...path];
    }

    offerToRuntime(): void {
        for (const [file, readers] of this.readers) {
            const fields = [...readers].map(([key, text]) => `${JSON.stringify(key)}: () => ${text}`);
            this.source.insert(file, file.text.length, `\n;__tandemConstants({ ${fields.join(", ")} });\n`);
        }
    }
}

function isModule(symbol: TS.Symbol | undefined): boolean {
    return ((symbol?.flags ?? 0) & ts.SymbolFlags.ValueModule) !== 0;
}

/** Its text counts, and not its value, where `user` uses it. An enumerator counts by its name. */
function isCode({ flags, valueDeclaration }: TS.Symbol, user: TS.Node): boolean {
    const { Function, Class, Enum, EnumMember } = ts.SymbolFlags;
    // These are `new`, a method and `instanceof`. Any other use may read a static field.
    if (flags & Class)
        return ts.isNewExpression(user) || ts.isPropertyAccessExpression(user) || ts.isBinaryExpression(user);
    const initializer = valueDeclaration && ts.isVariableDeclaration(valueDeclaration) && valueDeclaration.initializer;
    return (flags & (Function | Enum | EnumMember)) !== 0 || (!!initializer && ts.isFunctionLike(initializer));
}
