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

    /** The variable of this name, with the properties that are read of it here. */
    find(name: TS.Identifier, symbol: TS.Symbol): Constant | undefined {
        const [file, local] = [name.getSourceFile(), symbol.valueDeclaration ?? symbol.declarations?.[0]];
        if (local?.getSourceFile() !== file || !isOfTopLevel(local) || local === name.parent) return undefined;
        let [text, last] = [name.text, this.source.resolve(symbol) as TS.Symbol | undefined];
        const declaration = last?.valueDeclaration;
        if (this.source.isTandems(declaration) || declaration?.getSourceFile().fileName.includes("/node_modules/"))
            return undefined;
        const path: string[] = [];
        for (let node = name.parent; ts.isPropertyAccessExpression(node); node = node.parent) {
            const property = this.source.checker.getSymbolAtLocation(node.name);
            if (property && property.flags & ts.SymbolFlags.Method) break;
            if (last && last.flags & ts.SymbolFlags.ValueModule && path.length === 0) text += `.${node.name.text}`;
            else path.push(node.name.text);
            last = property && this.source.resolve(property);
        }
        if (last && isCode(last)) return undefined;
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

/** Its text counts, and not its value. An enumerator counts by its name. */
function isCode({ flags, valueDeclaration }: TS.Symbol): boolean {
    const { Function, Class, Enum, EnumMember } = ts.SymbolFlags;
    const initializer = valueDeclaration && ts.isVariableDeclaration(valueDeclaration) && valueDeclaration.initializer;
    return (flags & (Function | Class | Enum | EnumMember)) !== 0 || (!!initializer && ts.isFunctionLike(initializer));
}
