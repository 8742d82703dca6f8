// Repeats an input on a cluster whose primaries may still be moving, as they do for some seconds after a restart.
#pragma once

#include <gtest/gtest.h>

#include "client/rest/client.hpp"
#include "support/eventually.hpp"

namespace tandem::support {

// A repeat that meets a hand-over is answered `saved` (docs/http.md), so this goes on until the answer is `duplicate`.
// The caller must check that the input has not been applied again. Returns the first answer.
inline boost::json::value repeat_input(rest::Client& client, const rest::Request& input) {
    boost::json::value first = client.ask(input);
    boost::json::value last = first;
    EXPECT_TRUE(eventually([&] {
        if (last.at("status") == "saved") last = client.ask(input);
        return last.at("status") != "saved";
    }));
    EXPECT_EQ(last.at("status"), "duplicate");
    last.at("status") = first.at("status");
    EXPECT_EQ(last, first);
    return first;
}

}  // namespace tandem::support
