#include "replication/log/entry_bytes.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace tandem {
namespace {

TEST(EntryBytes, AgreesWithOneLongText) {
    std::mt19937_64 random(1);
    EntryBytes bytes;
    std::string all;
    std::deque<std::size_t> bounds{0};  // Of the entries that are kept.
    const auto any_bound = [&] { return bounds[random() % bounds.size()]; };
    for (int step = 0; step < 5000; ++step) {
        if (const std::uint64_t choice = random() % 100; choice < 88) {
            const std::string entry(1 + random() % (choice == 0 ? 600'000 : 3000), static_cast<char>(step));
            bytes.append(entry);
            bounds.push_back(all.append(entry).size());
            Buffer scratch;
            ASSERT_EQ(bytes.view(all.size() - entry.size(), all.size(), scratch), entry);
            ASSERT_EQ(scratch.capacity(), 0);
        } else if (choice < 92) {
            all.resize(any_bound());
            bytes.cut_from(all.size());
            while (bounds.back() > all.size()) bounds.pop_back();
        } else {
            bytes.forget_before(choice < 94 ? all.size() : any_bound());
            while (bounds.front() < bytes.begin()) bounds.pop_front();
        }
        ASSERT_EQ(bytes.end(), all.size());
        const auto [from, to] = std::minmax({any_bound(), any_bound()});
        Buffer scratch;
        ASSERT_TRUE(bytes.view(from, to, scratch) == ByteView(all).substr(from, to - from));
    }
}

}  // namespace
}  // namespace tandem
