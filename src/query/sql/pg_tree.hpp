// Runs libpg_query, and owns what it returns.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <memory>
#include <string_view>

namespace tandem::query::sql {

using PgTree = std::unique_ptr<PgQuery__ParseResult, void (*)(PgQuery__ParseResult*)>;

// Throws a Failure if the text is not SQL, or is too long.
PgTree parse_with_postgres(std::string_view text);

inline constexpr std::string_view hint_on_keywords = "A name that is also a word of SQL goes in double quotes";

}  // namespace tandem::query::sql
