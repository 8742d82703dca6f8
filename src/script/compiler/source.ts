// A program as TypeScript's own compiler sees it, checked for type errors.
import path from "node:path";
import type TS from "typescript";
import { BuildError, home, ts } from "./tools.js";

const declarations = path.join(home, "package/index.d.ts");
const ownDeclarations = path.join(home, "package/own.d.ts");
const signalDeclarations = path.join(home, "package/signals.d.ts");

/** The project's tsconfig.json, except where it would change what types mean or offer what the engine lacks. */
function optionsFor(file: string): TS.CompilerOptions {
    const config = ts.findConfigFile(path.dirname(file), (name) => ts.sys.fileExists(name));
    const reader = { ...ts.sys, onUnRecoverableConfigFileDiagnostic: failFor };
    const given = config === undefined ? undefined : ts.getParsedCommandLineOfConfigFile(config, {}, reader)?.options;
    const isRecent = !ts.version.startsWith("4.");
    const node10: TS.ModuleResolutionKind = 2;
    return {
        ...(given ?? { strict: true, esModuleInterop: true }),
        ...{ strictNullChecks: true, skipLibCheck: true, noEmit: true, rootDir: undefined, composite: false },
        ...{ target: ts.ScriptTarget.ES2022, module: ts.ModuleKind.ES2022, types: [] },
        lib: [isRecent ? "lib.es2023.d.ts" : "lib.es2022.d.ts"],
        moduleResolution: isRecent ? ts.ModuleResolutionKind.Bundler : node10,
    };
}

function failFor(...problems: TS.Diagnostic[]): never {
    throw new BuildError(ts.formatDiagnostics(problems, ts.createCompilerHost({})).trim());
}

function createProgram(file: string): TS.Program {
    const options = optionsFor(file);
    const host = ts.createCompilerHost(options);
    // "tandem" is always this installation's, whatever the project has installed for its editor.
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- Debian 12's TypeScript lacks its successor.
    host.resolveModuleNames = (names, from) =>
        names.map((name) =>
            name === "tandem"
                ? { resolvedFileName: declarations, extension: ts.Extension.Dts }
                : ts.resolveModuleName(name, from, options, host).resolvedModule,
        );
    return ts.createProgram([file, ownDeclarations, signalDeclarations], options, host);
}

/** TypeScript 4.8 has these too, but does not declare them. */
export interface Checker extends TS.TypeChecker {
    getAwaitedType(type: TS.Type): TS.Type | undefined;
    isTypeAssignableTo(from: TS.Type, to: TS.Type): boolean;
}

export class Source {
    readonly checker: Checker;
    readonly entry: TS.SourceFile;
    /** The user's own TypeScript. */
    readonly files: TS.SourceFile[];
    readonly ownTypes: TS.Type;
    /** Text to put into each file before it is bundled. None has a line break, so lines keep their numbers. */
    private readonly insertions = new Map<TS.SourceFile, [number, string][]>();

    constructor(readonly file: string) {
        const program = createProgram(file);
        const problems = ts.getPreEmitDiagnostics(program);
        if (problems.length > 0) failFor(...problems);
        this.checker = program.getTypeChecker() as Checker;
        this.entry = program.getSourceFile(file) as TS.SourceFile;
        this.files = program
            .getSourceFiles()
            .filter((each) => !each.isDeclarationFile && /\.[cm]?ts$/.test(each.fileName));
        const own = program.getSourceFile(ownDeclarations)?.statements.at(-1);
        this.ownTypes = this.checker.getTypeAtLocation(own as TS.Node);
    }

    isTandems(declaration: TS.Node | undefined): boolean {
        return declaration?.getSourceFile().fileName === declarations;
    }

    /** Or of a file in JavaScript, into which the compiler does not look either. */
    isOfPackage(declaration: TS.Node): boolean {
        const { isDeclarationFile, fileName } = declaration.getSourceFile();
        const isTandems = [declarations, ownDeclarations, signalDeclarations].includes(fileName);
        return (isDeclarationFile || /\.[cm]?js$/.test(fileName)) && !isTandems && !isOfLanguage(declaration);
    }

    /** From the entry's folder, so that a module does not depend on where it was built. */
    shortName(file: string): string {
        return path.relative(path.dirname(this.file), file);
    }

    placeOf(node: TS.Node): string {
        return `${this.shortName(node.getSourceFile().fileName)}:${lineOf(node)}`;
    }

    fail(node: TS.Node, why: string): never {
        throw new BuildError(`${path.relative(".", node.getSourceFile().fileName)}:${lineOf(node)}: ${why}`);
    }

    /** What a name refers to, through any imports. */
    resolve(symbol: TS.Symbol): TS.Symbol {
        return symbol.flags & ts.SymbolFlags.Alias ? this.checker.getAliasedSymbol(symbol) : symbol;
    }

    typeOf(symbol: TS.Symbol): TS.Type {
        return this.checker.getTypeOfSymbolAtLocation(symbol, this.entry);
    }

    mayBeObject(node: TS.Node): boolean {
        const type = this.checker.getTypeAtLocation(node);
        return (type.isUnion() ? type.types : [type]).some(isObjectType);
    }

    insert(file: TS.SourceFile, position: number, text: string): void {
        this.insertions.set(file, [...(this.insertions.get(file) ?? []), [position, text]]);
    }

    textWithInsertions(file: TS.SourceFile): string {
        const lastFirst = [...(this.insertions.get(file) ?? [])].reverse().sort(([one], [other]) => other - one);
        return lastFirst.reduce((text, [at, added]) => text.slice(0, at) + added + text.slice(at), file.text);
    }
}

function lineOf(node: TS.Node): number {
    return node.getSourceFile().getLineAndCharacterOfPosition(node.getStart()).line + 1;
}

export function isOfLanguage(declaration: TS.Node): boolean {
    return /\/lib\.es[^/]*\.d\.ts$/.test(declaration.getSourceFile().fileName);
}

/** The value inside parentheses, `!` and the like. An `as` says what the type is, so `keepsAs` stops at one. */
export function withoutWrappers(node: TS.Node, keepsAs = false): TS.Node {
    const isSatisfies = ts.SyntaxKind[node.kind] === "SatisfiesExpression";
    const isAs = ts.isAsExpression(node) || node.kind === ts.SyntaxKind.TypeAssertionExpression;
    const isWrapper = ts.isParenthesizedExpression(node) || ts.isNonNullExpression(node) || isSatisfies;
    return isWrapper || (isAs && !keepsAs) ? withoutWrappers((node as TS.AsExpression).expression, keepsAs) : node;
}

export function isPlainAssignment(node: TS.Node): node is TS.BinaryExpression {
    return ts.isBinaryExpression(node) && node.operatorToken.kind === ts.SyntaxKind.EqualsToken;
}

export function isObjectType(type: TS.Type): boolean {
    return type.isIntersection() ? type.types.every(isObjectType) : (type.flags & ts.TypeFlags.Object) !== 0;
}

/** Unlike assignability, this can also be asked of types with open parameters. */
export function hasMembersOf(type: TS.Type, wanted: TS.Type): boolean {
    const names = new Set(type.getProperties().map(({ escapedName }) => escapedName));
    return wanted
        .getProperties()
        .every(({ escapedName, flags }) => flags & ts.SymbolFlags.Optional || names.has(escapedName));
}

/** What the function returns or yields. */
export function resultsOf(declaration: TS.SignatureDeclaration): TS.Node[] {
    const { body } = declaration as TS.FunctionLikeDeclaration;
    const within = (node: TS.Node): TS.Node[] => {
        if (ts.isFunctionLike(node)) return [];
        const found: TS.Node[] = [];
        if ((ts.isReturnStatement(node) || ts.isYieldExpression(node)) && node.expression) found.push(node.expression);
        ts.forEachChild(node, (child) => void found.push(...within(child)));
        return found;
    };
    return body === undefined ? [] : ts.isBlock(body) ? within(body) : [body];
}

export function forEachNode(root: TS.Node, visit: (node: TS.Node) => void): void {
    visit(root);
    ts.forEachChild(root, (child) => forEachNode(child, visit));
}
