// Random trees of failovers, returns to older disks and restores. A reader of any history may come to any other.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/eras.hpp"

namespace tandem {
namespace {

struct ModelOutput {
    std::vector<EraStart> eras;
    std::vector<Era> written_in;  // By record. Two histories have the same record only if they have it from one era.
};

std::vector<ModelOutput> draw_histories(std::mt19937& random) {
    std::vector<ModelOutput> all(1);
    WallTime now(std::chrono::hours(500'000));
    for (int step = 0; step < 12; ++step) {
        ModelOutput output = random() % 2 == 0 ? all.back() : all[random() % all.size()];
        now += std::chrono::seconds(1);
        const Era before = output.eras.empty() ? 0 : output.eras.back().era;
        const Era era = random() % 4 == 0 ? era_after_restore(before, now) : era_after(before, now);
        output.eras.push_back({era, output.written_in.size() + 1});
        for (auto records = 1 + random() % 3; records > 0; --records) {
            output.written_in.push_back(era);
            all.push_back(output);
        }
    }
    return all;
}

TEST(Histories, AReaderWithErasKeepsOnlyWhatThePresentOneHas) {
    for (unsigned seed = 0; seed < 300; ++seed) {
        std::mt19937 random(seed);
        const std::vector<ModelOutput> all = draw_histories(random);
        for (const ModelOutput& read : std::span(all).subspan(1)) {
            for (const ModelOutput& present : all) {
                const RecordNumber after = read.written_in.size();
                const auto common = static_cast<RecordNumber>(
                    std::ranges::mismatch(read.written_in, present.written_in).in1 - read.written_in.begin());
                const auto fork = find_fork(present.eras, present.written_in.size(), after, read.written_in.back());
                ASSERT_EQ(fork.has_value(), common < after) << seed;
                ASSERT_LE(fork.value_or(after), common) << seed;
            }
        }
    }
}

}  // namespace
}  // namespace tandem
