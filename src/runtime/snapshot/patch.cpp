#include "runtime/snapshot/patch.hpp"

namespace tandem::runtime {

// Each place is given by its distance from the one before.
std::string ChangeList::encode() const {
    Buffer out;
    wire::put(out, after, changes.first_key);
    std::size_t next = 0;
    while (const std::optional<std::size_t> place = changes.processes.first_from(next)) {
        wire::put(out, *place - next);
        next = *place + 1;
    }
    return std::string(out.view());
}

std::optional<ChangeList> ChangeList::decode(ByteView bytes, std::size_t end) {
    wire::Reader in(bytes);
    ChangeList list;
    in.read(list.after);
    in.read(list.changes.first_key);
    for (std::size_t next = 0; in.ok() && !in.done(); ++next) {
        const std::uint64_t gap = in.varint();
        if (gap >= end - next) break;
        list.changes.processes.insert(next += gap);
    }
    return in.ok() ? std::optional(std::move(list)) : std::nullopt;
}

}  // namespace tandem::runtime
