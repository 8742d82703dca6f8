// Runs libpg_query, and owns what it returns.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tandem::query::sql {

// PostgreSQL folds names to lower case and cuts them to 63 bytes, but a map's key must stay as it is. So it is given a
// stand-in for each.
struct PgTree {
    std::shared_ptr<PgQuery__ParseResult> result;
    std::string text;                                   // With the stand-ins.
    std::vector<std::string> names;                     // For which they stand.
    std::vector<std::pair<std::size_t, int>> brackets;  // Where each is in that text, and how many are open after it.

    [[nodiscard]] int open_brackets_at(std::size_t location) const;
    // From a name in the tree. One that is an unreserved keyword has no stand-in, and needs its `location`.
    [[nodiscard]] std::string as_written(const std::string& name, std::optional<std::size_t> location = {}) const;
};

// Throws a Failure if the text is not SQL, or is too long.
PgTree parse_with_postgres(std::string_view text);

inline constexpr std::string_view hint_on_keywords = "A name that is also a word of SQL goes in double quotes";

}  // namespace tandem::query::sql
