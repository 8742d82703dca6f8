// What every cut of the purses must show.
#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "query/oracle.hpp"

namespace tandem::oracle {

inline constexpr const char* all_greetings = "select _name, books.greeted as sent, books.greeted_by as got from purse";

// No greeting has arrived that had not been sent. Returns how many were sent.
inline std::int64_t expect_no_effect_without_cause(const JsonRows& rows) {
    std::map<std::string, boost::json::object> sent;
    for (const boost::json::value& row : rows) sent[row.at("_name").as_string().c_str()] = row.at("sent").as_object();
    EXPECT_EQ(sent.size(), estate::purses);
    EXPECT_EQ(rows.size(), estate::purses);
    std::int64_t total = 0;
    for (const boost::json::value& row : rows) {
        for (const auto& [sender, count] : row.at("got").as_object()) {
            const boost::json::value& of_sender = sent[sender][row.at("_name").as_string()];
            EXPECT_LE(count.as_int64(), of_sender.is_null() ? 0 : of_sender.as_int64()) << row;
        }
        for (const auto& [receiver, count] : row.at("sent").as_object()) total += count.as_int64();
    }
    return total;
}

}  // namespace tandem::oracle
