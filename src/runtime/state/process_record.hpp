// A process as bytes. This one form serves snapshots, backups and processes at rest, so a process passes from any of
// those to another without running its code. Copies that have executed the same entries write the same bytes.
#pragma once

#include <functional>

#include "runtime/state/process.hpp"

namespace tandem::runtime {

inline constexpr std::uint32_t snapshot_format = 3;

// A record is the process's name and then its *body*. A body names its module by a number, which means something only
// to whatever holds the record.

// Returns where the module's number stands in the body, or zero if the process has ended. With `is_loadable`, the saved
// state is loaded on trial.
std::size_t write_body(const Process& process, std::uint32_t module, Buffer& out, bool* is_loadable = nullptr);

// Null if the number names no module that has the process's type.
using TypeInModule = std::function<const ProcessType*(std::uint32_t module)>;
// The process's state then stands for bytes of the body. Without `spill`, all its mail is held in memory.
void read_body(Process& process, wire::Reader& in, const TypeInModule& type_in, Spill* spill);
// The saved state alone, of a process that has one.
ByteView state_in_body(ByteView body);

// Writes what `write()` appends to `out` as a wire ByteView, without copying it. The length is a varint padded to a
// fixed width, so that it can be filled in afterwards.
template <class Write>
void put_in_place(Buffer& out, Write&& write) {
    constexpr std::size_t width = 6;
    const std::size_t start = out.size();
    out.reserve(width);
    out.grow(width);
    write();
    std::size_t length = out.size() - start - width;
    for (std::size_t place = 0; place < width; ++place, length >>= 7U) {
        out.data()[start + place] = static_cast<char>((length & 0x7FU) | (place + 1 < width ? 0x80U : 0U));
    }
}

}  // namespace tandem::runtime
