// The number of the last record of each process that has ended and whose records have expired, in 12 bytes. A later
// life goes on from there, so a reader that comes back misses nothing, while a new name still starts at 1.
#pragma once

#include <array>
#include <limits>
#include <vector>

#include "protocol/requests.hpp"

namespace tandem::runtime {

class LastRecords {
public:
    static constexpr RecordNumber highest = std::numeric_limits<std::uint32_t>::max();

    // Zero for an unknown name.
    [[nodiscard]] RecordNumber find(std::string_view process) const;
    // What is added can be found once `merge` has been called.
    void add(std::string_view process, RecordNumber last);
    void merge();
    [[nodiscard]] std::size_t size() const { return sorted_.size(); }
    [[nodiscard]] std::size_t bytes() const { return size() * sizeof(Item); }

    void save(Buffer& out) const;
    void load(wire::Reader& in);
    // Adds what another shard saved. Of two numbers for one name, the higher stays.
    void absorb(wire::Reader& in);

private:
    struct Item {
        std::array<std::uint32_t, 2> hash{};  // Of the name. In halves, so that there is no padding.
        std::uint32_t last = 0;
    };

    std::vector<Item> sorted_;
    std::vector<Item> added_;
};

}  // namespace tandem::runtime
