#include "client/catalogue.hpp"

#include <gmock/gmock.h>

namespace tandem::client {
namespace {

namespace before {

struct Bill {
    int cents = 0;
};
TANDEM_FIELDS(Bill, cents)

}  // namespace before

namespace after {

struct Bill {
    int cents = 0;
    int tax = 7;
    std::vector<Bill> parts;
};
TANDEM_FIELDS(Bill, cents, tax, parts)

}  // namespace after

TEST(Catalogue, AnOldRecordMayLackAFieldOnlyIfTheRunningModuleHasIt) {
    Catalogue catalogue;
    const std::string record = encode_message(before::Bill{40});
    const auto read = [&] { return Received(record, catalogue).as<after::Bill>().value(); };
    catalogue.learn(describe<before::Bill>());
    EXPECT_THAT(read, testing::ThrowsMessage<ClientError>(testing::HasSubstr("tax")));

    catalogue.learn(describe<after::Bill>());
    EXPECT_EQ(read().cents, 40);
    EXPECT_EQ(read().tax, 7);

    catalogue.learn(describe<before::Bill>());
    EXPECT_THROW(read(), ClientError);
}

}  // namespace
}  // namespace tandem::client
