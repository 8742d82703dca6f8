// What a scan of the bank found, and whether that adds up.
#pragma once

#include <gmock/gmock.h>

#include "backup/bank.hpp"

namespace bank {

struct Books {
    using Pair = std::pair<std::string, std::string>;

    // Every transfer that has been sent has either been received or is in the mail, and no money has come or gone.
    void expect_balanced() const {
        std::int64_t surplus = 0;
        std::map<Pair, std::vector<std::uint64_t>> expected_mail;
        for (const auto& [name, account] : accounts) {
            surplus += account.balance - account.deposited;
            EXPECT_EQ(account.out_of_order, 0) << name;
            for (const auto& [payee, sent] : account.sent) {
                const std::uint64_t received = count_of(payee, &Account::received, name);
                for (auto number = received + 1; number <= sent; ++number)
                    expected_mail[{name, payee}].push_back(number);
            }
            for (const auto& [payer, received] : account.received) {
                EXPECT_LE(received, count_of(payer, &Account::sent, name)) << payer << " to " << name;
            }
        }
        std::map<Pair, std::vector<std::uint64_t>> found_mail;
        for (const auto& [pair, transfer] : mail) {
            surplus += transfer.amount;
            found_mail[pair].push_back(transfer.number);
        }
        for (auto& [pair, numbers] : found_mail) std::ranges::sort(numbers);
        EXPECT_EQ(found_mail, expected_mail);
        EXPECT_EQ(surplus, 0);
    }

    [[nodiscard]] bool is_at_rest() const {
        return mail.empty() &&
               std::ranges::all_of(accounts, [](const auto& each) { return each.second.payments_left == 0; });
    }

    [[nodiscard]] std::uint64_t count_of(const std::string& account,
                                         std::map<std::string, std::uint64_t> Account::*counts,
                                         const std::string& other) const {
        const auto found = accounts.find(account);
        return found != accounts.end() && (found->second.*counts).contains(other) ? (found->second.*counts).at(other)
                                                                                  : 0;
    }

    std::map<std::string, Account> accounts;
    std::vector<std::pair<Pair, Transfer>> mail;
};

}  // namespace bank
