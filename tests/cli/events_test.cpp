#include <gtest/gtest.h>

#include <random>

#include "client/rest/output_reader.hpp"

namespace tandem::rest {
namespace {

TEST(Events, AreTheSameHoweverTheStreamIsCut) {
    const std::string stream =
        ": comment\nid: 7\n\nevent: alive\ndata: {}\n\nid:8\ndata: one\ndata: two\n\nid: 9\ndata: unfin";
    std::mt19937 random(1);
    for (int round = 0; round < 200; ++round) {
        std::string unread;
        std::string seen;
        for (std::size_t sent = 0, count = 0; sent < stream.size(); sent += count) {
            count = 1 + random() % 20;
            unread += stream.substr(sent, count);
            while (const auto event = take_event(unread)) {
                seen += "(" + event->name + "," + std::to_string(event->id.value_or(0)) + "," + event->data + ")";
            }
        }
        ASSERT_EQ(seen, "(,7,)(alive,0,{})(,8,one\ntwo)") << "round " << round;
    }
}

}  // namespace
}  // namespace tandem::rest
