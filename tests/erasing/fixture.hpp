// Customers on a cluster whose journals are small, so that files are soon retired and used again.
#pragma once

#include <fmt/format.h>

#include <random>

#include "support/eventually.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

struct Customers : testing::Test {
    static std::string body_with(std::string_view text) { return fmt::format(R"({{"text":"{}"}})", text); }

    void tell(std::string_view process, std::string_view text) { cluster.send(process, "Remember", body_with(text)); }

    // With other processes' inputs, which do not compress.
    void flood(std::size_t megabytes) {
        std::string text(200'000, ' ');
        for (std::size_t input = 0; input < 5 * megabytes; ++input) {
            for (char& letter : text) letter = static_cast<char>('a' + random() % 26);
            cluster.send(fmt::format("customer/flood-{}", input % 20), "Ignore", body_with(text));
        }
    }

    TestCluster cluster{{.module = CUSTOMERS, .shards = 4, .journal_bytes = 1U << 20U}};
    std::mt19937 random{1};
};

}  // namespace tandem::support
