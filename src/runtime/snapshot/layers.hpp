// A snapshot is a run of layers: a base, which has every process and key, and then increments, which have those that
// changed. A layer is its format, a LayerHead, any number of LayerRecords in any order, its length so far, and its
// checksum.
#pragma once

#include <vector>

#include "base/wire.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

struct LayerHead {
    std::vector<ModuleHash> modules;  // Its records name their module by its place here.
    ByteView tables;                  // All of the shard but its records. Only the last layer's count.
};

enum class RecordKind : std::uint8_t { process, key, block };

// It replaces whatever earlier layers have of that kind and number.
struct LayerRecord {
    RecordKind kind = RecordKind::process;
    std::uint64_t number = 0;  // A place in the ProcessTable, a KeyNumber, or the checksum of a backlog's block.
    ByteView bytes;
};

struct Layer {
    LayerHead head;
    ByteView records;
};

struct LayerSizes {
    std::uint64_t base = 0;  // Zero if there is none that an increment could follow.
    std::uint64_t increments = 0;
};

// These throw std::runtime_error, saying why, if the bytes are damaged.

// What lies before the checksum.
ByteView verified(ByteView summed);
// The base comes first.
std::vector<Layer> read_layers(ByteView snapshot);
// For each of `count` numbers from `first` on, the newest record and its layer. Up to `may_lack` of them may have
// none, and their layers are then null.
std::vector<std::pair<ByteView, const Layer*>> newest_records(const std::vector<Layer>& layers, RecordKind kind,
                                                              std::uint64_t first, std::uint64_t count,
                                                              std::uint64_t may_lack);

// Of any snapshot that has been loaded.
LayerSizes sizes_of_layers(ByteView snapshot);

}  // namespace tandem::runtime
