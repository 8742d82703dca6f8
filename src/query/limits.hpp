// What a query may take. docs/queries.md states each of these.
#pragma once

#include <cstddef>

namespace tandem::query::limits {

// Names, keywords and operators. PostgreSQL's parser recurses as deep as a query nests, and this bounds that too.
constexpr std::size_t words = 1000;
constexpr std::size_t terms = 8 * words;  // Worked out for a row. `*` and `between` make more than they have words.
constexpr std::size_t pattern_bytes = 1000;
// Compared by `like` in one row, which nothing can interrupt. That takes some tens of milliseconds.
constexpr std::size_t letters_in_row = std::size_t{16} << 20U;

struct Memory {
    std::size_t of_one = 0;
    std::size_t of_all = 0;
};
constexpr Memory in_node{.of_one = std::size_t{64} << 20U, .of_all = std::size_t{512} << 20U};  // One is a shard's.
constexpr Memory in_gateway{.of_one = std::size_t{256} << 20U, .of_all = std::size_t{512} << 20U};

constexpr std::size_t running_in_shard = 64;
constexpr std::size_t running_in_gateway = 16;
constexpr std::size_t waiting_in_gateway = 256;

}  // namespace tandem::query::limits
