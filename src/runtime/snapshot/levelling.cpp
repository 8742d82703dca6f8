#include "runtime/snapshot/levelling.hpp"

#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {

void begin_levelling(ShardState& shard) {
    Buffer tables;
    save_tables(shard, tables);
    shard.digests.record_for_shard(hash64(tables.view()), shard.position.index);
    shard.levelling = Levelling{.end_of_keys = shard.keys.end_number()};
}

// A Tick is logged only once the one before has run, so the slices cannot pile up ahead of inputs.
void go_on_levelling(ShardState& shard) {
    constexpr std::size_t most_bytes = 256 * limits::kib;
    constexpr std::size_t most_records = 64;  // Each may have to be read from the disk.
    auto& [place, key, end_of_keys] = shard.levelling.value();
    key = std::max<std::uint64_t>(key, shard.keys.first_number());
    Buffer saved;
    bool has_ended = false;
    for (std::size_t records = 0; records < most_records && saved.size() < most_bytes && !has_ended; ++records) {
        if (place < shard.processes.size()) {
            shard.processes.prefetch(place + most_records);  // For the next slice.
            save_record(shard.processes, place++, shard.ran, saved);
        } else if (key < std::min<std::uint64_t>(end_of_keys, shard.keys.end_number())) {
            save_record(shard.keys.pages(), key++, saved);
        } else {
            has_ended = true;
        }
    }
    if (has_ended) shard.levelling.reset();
    shard.digests.record_for_shard(hash64(saved.view()), shard.position.index);
}

}  // namespace tandem::runtime
