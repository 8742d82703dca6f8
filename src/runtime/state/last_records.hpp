// What is kept of the output of each process that has ended and whose records have expired: 12 bytes for each era in
// which it emitted. A later life goes on from its last number, so a reader that comes back misses nothing, while a new
// name still starts at 1. The eras and offsets tell a reader that comes from another history.
#pragma once

#include <array>
#include <limits>
#include <map>
#include <span>
#include <vector>

#include "runtime/state/output_log.hpp"

namespace tandem::runtime {

class LastRecords {
public:
    static constexpr RecordNumber highest = std::numeric_limits<std::uint32_t>::max();

    // Oldest first. None for an unknown name.
    [[nodiscard]] std::vector<RunOfRecords> runs_of(std::string_view process) const;
    // Zero for an unknown name.
    [[nodiscard]] RecordNumber find(std::string_view process) const;
    [[nodiscard]] std::uint64_t highest_id() const;
    void add(std::string_view process, std::span<const RunOfRecords> runs);
    // Packs what has been added, which takes time for every name. Only the next two functions tell whether it has.
    void merge();
    [[nodiscard]] std::size_t size() const { return items_.size(); }
    // What the names cost. That leaves out one run for each of the shard's eras.
    [[nodiscard]] std::size_t bytes() const;

    void save(Buffer& out) const;
    void load(wire::Reader& in);
    // Adds what another shard saved. Of two outputs with one name, the longer stays.
    void absorb(wire::Reader& in);

private:
    using Hash = std::array<std::uint32_t, 2>;  // Of a name. In halves, so that there is no padding.
    struct Item {
        Hash hash{};
        std::uint32_t run = 0;  // A place in `runs_`.
        friend auto operator<=>(const Item&, const Item&) = default;
    };
    struct NamedRun {
        Hash hash{};
        RunOfRecords run;
    };
    enum class Keep : std::uint8_t { other, longer };

    static LastRecords from(std::span<const NamedRun> named);
    static void put_items(Buffer& out, std::span<const Item> items);
    static std::vector<Item> items_in(ByteView bytes);
    void save_merged(Buffer& out) const;
    void combine(LastRecords other, Keep keep);
    void renumber_by(const std::vector<RunOfRecords>& runs);
    void drop_unused_runs();

    // Both are sorted and have nothing twice or unused, so every copy of a shard saves the same bytes.
    std::vector<Item> items_;
    std::vector<RunOfRecords> runs_;                   // Short lives mostly end alike, and share one.
    std::map<Hash, std::vector<RunOfRecords>> added_;  // These replace the items of their names.
};

}  // namespace tandem::runtime
