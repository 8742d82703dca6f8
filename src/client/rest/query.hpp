// Asks a cluster a query, for the command and for the C++ library. A query is safe to repeat, and its answer is whole.
#pragma once

#include <optional>
#include <vector>

#include "client/rest/client.hpp"

namespace tandem::rest {

// The box's own judgement of the query, which asking again would not change.
struct QueryRefused : std::runtime_error {
    QueryRefused(unsigned status, const std::string& why) : std::runtime_error(why), status(status) {}

    unsigned status;
};

struct QueryAnswer {
    std::vector<std::string> columns;
    std::string lines;                 // An object for each row, each with its newline.
    std::uint64_t waiting_inputs = 0;  // Acknowledged, and in no state yet.
    std::string waiting_at;

    void for_each_row(const auto& visit) const {
        for (std::size_t start = 0, end = 0; start < lines.size(); start = end + 1)
            visit(std::string_view(lines).substr(start, (end = lines.find('\n', start)) - start));
    }
    // A sentence, unless no input is waiting.
    [[nodiscard]] std::optional<std::string> lack() const;
};

// `patience` is the client's. Throws QueryRefused or Unreachable.
QueryAnswer ask_query(Client& client, std::string_view sql, bool names_enumerators, Duration patience,
                      const std::map<std::string, std::string>& headers = {});

}  // namespace tandem::rest
