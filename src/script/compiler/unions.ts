// A union is stored as a variant. Types are gone at run time, so a value must show by itself which alternative it is.
import type TS from "typescript";
import { enumOf } from "./enums.js";
import { Form, Kind, type Shape, type TypeId } from "./plan.js";
import type { Place, Shapes } from "./shapes.js";

/** One type, or all of the union's literals of one kind. JSON and deploys know it by its name. */
export interface Alternative {
    name: string;
    /** What the engine can tell of such a value, as in `typeof`. */
    looks: string;
    type?: TS.Type;
    literals?: TS.Type[];
}

/** As C++ names the alternatives of a std::variant. */
const namesOfKinds = ["bool", "int", "uint", "float", "string"];
const namesOfBuiltIns: Record<string, string> = { Date: "time", Map: "map", Record: "map", tuple: "tuple" };

function alternativeOf(shapes: Shapes, type: TS.Type): Alternative {
    const primitive = shapes.primitive(type);
    if (primitive) {
        const name = namesOfKinds[primitive.kind] as string;
        const isNumber = primitive.kind !== Kind.text && primitive.kind !== Kind.boolean;
        const looks = primitive.form === Form.bigint ? "bigint" : isNumber ? "number" : name;
        return shapes.literalValue(type) === undefined ? { name, looks, type } : { name, looks, literals: [type] };
    }
    const builtIn = shapes.builtInName(type);
    if (builtIn === undefined) return { name: shapes.nameOf(type) ?? "object", looks: "struct", type };
    return { name: namesOfBuiltIns[builtIn] ?? "list", looks: builtIn === "tuple" ? "Array" : builtIn, type };
}

/** The field's value in each struct, if it is a different literal in each. */
function tagsIn(shapes: Shapes, structs: Alternative[], field: string): string[] | undefined {
    const tags = structs.map(({ type }) => {
        const property = type?.getProperty(field);
        return property && shapes.literalValue(shapes.source.typeOf(property));
    });
    const differ = !tags.includes(undefined) && new Set(tags.map(String)).size === tags.length;
    return differ ? tags.map(String) : undefined;
}

/** Returns the field that tells the structs apart, and names those that have no name of their own after its value. */
function tagStructs(shapes: Shapes, structs: Alternative[], place: Place): string {
    const fields = structs[0]?.type?.getProperties().map((property) => property.name) ?? [];
    const tag = fields.sort().find((field) => tagsIn(shapes, structs, field));
    if (tag === undefined)
        shapes.refuse(place, `its union's objects need a field that tells them apart, as in kind: "flat"`);
    const tags = tagsIn(shapes, structs, tag) ?? [];
    const areNamed = new Set(["object", ...structs.map(({ name }) => name)]).size > structs.length;
    if (!areNamed) structs.forEach((struct, number) => (struct.name = tags[number] as string));
    return tag;
}

/** TypeScript drops the 0 of `number | 0`, but not that of `Int | 0`, which `stock.get(id) ?? 0` has. */
function isHeldByAnother(shapes: Shapes, member: TS.Type, members: TS.Type[]): boolean {
    const value = enumOf(member) ? undefined : shapes.literalValue(member);
    return members.some((other) => {
        const shape = shapes.literalValue(other) === undefined && !enumOf(other) ? shapes.primitive(other) : undefined;
        if (!shape || shape.form === Form.bigint) return false;
        if (shape.kind === Kind.text) return typeof value === "string";
        const limit = 2 ** (8 * (shape.size ?? 0) - 1);
        const least = shape.kind === Kind.unsigned ? 0 : -limit;
        return typeof value === "number" && Number.isSafeInteger(value) && value >= least && value < limit;
    });
}

export function groupAlternatives(
    shapes: Shapes,
    members: TS.Type[],
    place: Place,
): { alternatives: Alternative[]; tag?: string } {
    const alternatives: Alternative[] = [];
    const distinct = members.filter((member) => !isHeldByAnother(shapes, member, members));
    for (const alternative of distinct.map((type) => alternativeOf(shapes, type))) {
        const group = alternatives.find(({ looks, literals }) => literals && looks === alternative.looks);
        if (group?.literals && alternative.literals) group.literals.push(...alternative.literals);
        else alternatives.push(alternative);
    }
    const structs = alternatives.filter(({ looks }) => looks === "struct");
    const tag = structs.length > 1 ? tagStructs(shapes, structs, place) : undefined;
    const looks = alternatives.flatMap((each) => (each.looks === "struct" ? [] : each.looks));
    if (structs.length > 0) looks.push("Record");
    const names = alternatives.map(({ name }) => name);
    if (alternatives.length === 0) shapes.refuse(place, "it can hold nothing");
    if (new Set(looks).size < looks.length || new Set(names).size < names.length) {
        shapes.refuse(place, "two of its union's types look alike at run time. Wrap each in an object with a `kind`");
    }
    return { alternatives: alternatives.sort((one, other) => (one.name < other.name ? -1 : 1)), tag };
}

/**
 * A value of all zeros holds a variant's first alternative, so that one must not hold the variant again. This moves a
 * suitable one to the front, and returns the types that have no finite value at all.
 */
export function orderAlternatives(shapes: Shape[]): TypeId[] {
    const finite = new Set<TypeId>();
    const settle = (mayReorder: boolean): boolean => {
        const before = finite.size;
        shapes.forEach(({ kind, parts }, type) => {
            if (finite.has(type)) return;
            const first = parts.findIndex((part) => finite.has(part.type));
            if (kind === Kind.variant && (first === 0 || (first > 0 && mayReorder))) {
                parts.unshift(...parts.splice(first, 1));
                finite.add(type);
            } else if (kind < Kind.tuple || (kind !== Kind.variant && parts.every((part) => finite.has(part.type)))) {
                finite.add(type);
            }
        });
        return finite.size > before;
    };
    while (settle(false) || settle(true));
    return [...shapes.keys()].filter((type) => !finite.has(type));
}
