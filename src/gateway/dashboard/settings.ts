// The period, the search and its order are kept in the address's query, so that a reload or a link shows the same.
import { find } from "./dom.js";

export function keepSetting(name: string, value: string): void {
    const address = new URL(location.href);
    if (value === "") address.searchParams.delete(name);
    else address.searchParams.set(name, value);
    history.replaceState(null, "", address);
}

export function rememberSettings(): void {
    const kept = new URLSearchParams(location.search);
    const span = find("#span", HTMLSelectElement);
    const prefix = find("#prefix", HTMLInputElement);
    const parked = find("#parked", HTMLInputElement);
    for (const option of span.options) if (option.value === kept.get("span")) option.selected = true;
    prefix.value = kept.get("prefix") ?? "";
    parked.checked = kept.has("parked");
    span.addEventListener("change", () => keepSetting("span", span.value));
    prefix.addEventListener("input", () => keepSetting("prefix", prefix.value));
    parked.addEventListener("change", () => keepSetting("parked", parked.checked ? "true" : ""));
}
