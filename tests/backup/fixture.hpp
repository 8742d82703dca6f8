// A bank on a real cluster, as its operator and its clients see it.
#pragma once

#include <fmt/format.h>

#include <sstream>

#include "backup/books.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

inline std::vector<std::string> lines_of(const std::string& text) {
    std::vector<std::string> lines;
    std::istringstream stream(text);
    for (std::string line; std::getline(stream, line);) lines.push_back(line);
    return lines;
}

inline bank::Account account_in(const boost::json::value& state) {
    using Counts = std::map<std::string, std::uint64_t>;
    return {.balance = state.at("balance").to_number<std::int64_t>(),
            .deposited = state.at("deposited").to_number<std::int64_t>(),
            .sent = boost::json::value_to<Counts>(state.at("sent")),
            .received = boost::json::value_to<Counts>(state.at("received")),
            .out_of_order = state.at("out_of_order").to_number<std::uint64_t>(),
            .payments_left = state.at("payments_left").to_number<std::uint32_t>()};
}

// Empty if the scan broke off.
inline std::optional<bank::Books> scan(rest::Client& client) {
    const rest::Response response = client.call({.target = "/v1/states?prefix=account/&mail=true"}, patience);
    bank::Books books;
    for (const std::string& text : lines_of(response.body)) {
        const boost::json::object line = rest::parse_json(text).as_object();
        if (line.contains("end")) {
            EXPECT_EQ(line.at("count"), books.accounts.size());
            return books;
        }
        if (line.contains("state")) {
            EXPECT_TRUE(books.accounts.emplace(line.at("process").as_string(), account_in(line.at("state"))).second);
        } else if (line.contains("from")) {
            EXPECT_EQ(line.at("type"), "Transfer");
            const boost::json::value& body = line.at("body");
            books.mail.emplace_back(bank::Books::Pair(line.at("from").as_string(), line.at("to").as_string()),
                                    bank::Transfer{body.at("amount").to_number<std::int64_t>(),
                                                   body.at("number").to_number<std::uint64_t>()});
        }
    }
    return std::nullopt;
}

inline bool is_accepted(const std::string& answer) {
    return answer.starts_with(R"({"status":"saved")") || answer.starts_with(R"({"status":"duplicate")");
}

// Gives the same input to each of the first `accounts` accounts, under a new producer's name.
inline void tell_all(TestCluster& cluster, std::uint32_t accounts, std::string_view producer, std::string_view message,
                     std::string_view body) {
    std::string batch;
    for (std::uint32_t number = 0; number < accounts; ++number) {
        batch += fmt::format(R"({{"to":"{}","type":"{}","producer":"{}","seq":1,"body":{}}})"
                             "\n",
                             bank::account_name(number), message, producer, body);
    }
    ASSERT_TRUE(eventually([&] {
        const std::vector<std::string> answers =
            lines_of(cluster.client().call({"POST", "/v1/inputs", batch}, patience).body);
        return answers.size() == accounts && std::ranges::all_of(answers, is_accepted);
    }));
}

}  // namespace tandem::support
