// From the text of a query to what the shards run.
#pragma once

#include "query/answer.hpp"

namespace tandem::query::sql {

// The query is about every process of its type, in that module. Throws a Failure that names what is wrong.
Query plan_query(std::string_view text, const schema::Schema& schema, wire::Fixed64 module);

}  // namespace tandem::query::sql
