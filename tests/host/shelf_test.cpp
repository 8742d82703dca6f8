#include <gtest/gtest.h>
#include <sys/stat.h>

#include "io/pipe/host_shelf.hpp"
#include "io/pipe/shelf_memory.hpp"
#include "support/eventually.hpp"

namespace tandem {
namespace {

std::size_t bytes_in_use(const HostShelf& shelf) {
    struct stat status {};
    ::fstat(shelf.memory_fd(), &status);
    return static_cast<std::size_t>(status.st_blocks) * 512;
}

TEST(Shelf, TheLaneSeesWhatANodeWroteAndOtherBinsAreUntouched) {
    HostShelf shelf;
    const BinPtr other = shelf.shelve("other");
    const BinPtr bin = shelf.take_bin();
    const std::string snapshot(std::size_t{20} << 20U, 's');
    ASSERT_EQ(::pwrite(shelf.memory_fd(), snapshot.data(), snapshot.size(), start_of_bin(bin->number())),
              snapshot.size());
    bin->open(snapshot.size());
    EXPECT_TRUE(bin->view() == snapshot);
    EXPECT_EQ(other->view(), "other");
}

TEST(Shelf, ABinIsUsedAgainOnlyOnceNobodyHoldsIt) {
    HostShelf shelf;
    BinPtr bin = shelf.shelve("state");
    const BinNumber number = bin->number();
    BinPtr second_holder = std::exchange(bin, nullptr);
    EXPECT_NE(shelf.take_bin()->number(), number);
    second_holder.reset();
    EXPECT_EQ(shelf.take_bin()->number(), number);
}

TEST(Shelf, ALargeBinsMemoryIsGivenBack) {
    HostShelf shelf;
    BinPtr bin = shelf.shelve(std::string(std::size_t{40} << 20U, 's'));
    EXPECT_EQ(bytes_in_use(shelf), bin->view().size());
    bin.reset();
    EXPECT_TRUE(support::eventually([&] { return bytes_in_use(shelf) == 0; }));
}

TEST(Shelf, AnIdleBinKeepsNothingOfItsSnapshotsNotEvenOfOneThatANodeLeftUnfinished) {
    HostShelf shelf;
    BinPtr bin = shelf.shelve("secret");
    const off_t start = start_of_bin(bin->number());
    std::string bytes(10'000, 's');
    ASSERT_EQ(::pwrite(shelf.memory_fd(), bytes.data(), bytes.size(), start), bytes.size());
    bin.reset();
    ASSERT_EQ(::pread(shelf.memory_fd(), bytes.data(), bytes.size(), start), bytes.size());
    EXPECT_EQ(bytes.find('s'), std::string::npos);
}

}  // namespace
}  // namespace tandem
