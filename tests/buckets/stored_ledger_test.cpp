#include "tools/cli/backup/stored_ledger.hpp"

#include <gmock/gmock.h>

#include "memory_store.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

struct StoredLedgers : testing::Test {
    void erase_one() {
        whole.whole_until += 1s;
        whole.entries.push_back({{wire::Fixed64{whole.entries.size()}}, {"customer/1"}});
    }
    void expect_whole() const {
        const Ledger read = stored.read().value();
        EXPECT_EQ(read.whole_until, whole.whole_until);
        EXPECT_THAT(read.entries, testing::UnorderedElementsAreArray(whole.entries));
    }

    MemoryStore store;
    StoredLedger stored{store, 1};
    Ledger whole;
};

TEST_F(StoredLedgers, GrowInFewPiecesAndAreOfOneClusterEach) {
    for (int erasure = 0; erasure < 80; ++erasure) {
        erase_one();
        stored.update(whole);
        ASSERT_LE(store.objects.size(), 32);
    }
    expect_whole();
    EXPECT_FALSE(StoredLedger(store, 2).read());
}

TEST_F(StoredLedgers, KeepWhatTheClusterHasForgotten) {
    erase_one();
    stored.add({.entries = whole.entries});
    for (int update = 0; update < 40; ++update) stored.update({whole.whole_until});
    expect_whole();
}

TEST_F(StoredLedgers, AreRefusedWhileDamagedAndMendedByTheNextUpdate) {
    erase_one();
    stored.update(whole);
    store.objects.begin()->second.first.back() ^= 1;
    EXPECT_THAT([&] { return stored.read(); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("is damaged")));
    stored.update(whole);
    expect_whole();
}

TEST_F(StoredLedgers, AreReadWholeWhileAnotherCommandMergesTheirPieces) {
    for (int erasure = 0; erasure < 32; ++erasure) {
        erase_one();
        stored.update(whole);
    }
    std::atomic<bool> has_merged = false;
    store.meddle = [&](const std::string& step) {
        if (step.starts_with("after list") && !has_merged.exchange(true)) stored.update(whole);
    };
    expect_whole();
}

}  // namespace
}  // namespace tandem::cli
