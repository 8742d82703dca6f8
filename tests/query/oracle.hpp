// Seeded random sites and queries, and SQLite's judgement of the answers.
#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <random>

#include "module/module.hpp"
#include "query/estate.hpp"

struct sqlite3;

namespace tandem::oracle {

using Random = std::mt19937_64;
using JsonRows = std::vector<boost::json::value>;

template <class Purse = estate::v1::Purse>
const std::shared_ptr<const Module>& estate_module() {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<&estate::define<Purse>>);
    return module;
}

estate::Site random_site(Random& random);

// The two differ only in how they spell a nested field or an enumerator.
struct RandomQuery {
    std::string for_tandem;
    std::string for_sqlite;
    bool is_ordered = false;
};
RandomQuery random_query(Random& random);

JsonRows rows_in(std::string_view lines);

class Sqlite {
public:
    // As `tandem export` prints the sites.
    explicit Sqlite(std::string_view exported);

    // Returns how many rows it expected.
    std::size_t expect_same(const RandomQuery& query, std::string_view lines) const;

private:
    std::shared_ptr<sqlite3> database_;
};

}  // namespace tandem::oracle
