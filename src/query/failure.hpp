// Why a query has no answer, and the account of memory that is one such reason.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>

#include "query/limits.hpp"

namespace tandem::query {

enum class Fault : std::uint8_t {
    refused,    // It would fail again.
    too_large,  // Likewise.
    passing,    // Asking again may succeed.
};

class Failure : public std::runtime_error {
public:
    explicit Failure(const std::string& why, Fault fault = Fault::refused) : std::runtime_error(why), fault_(fault) {}

    [[nodiscard]] Fault fault() const { return fault_; }

private:
    Fault fault_;
};

// Throws a Failure if one query would hold more than it may.
void require_room(std::size_t bytes, limits::Memory most);

// The bytes that all the queries of one node, or of one gateway, hold. Any thread may change it.
using SharedBytes = std::shared_ptr<std::atomic<std::size_t>>;

class Allowance {
public:
    Allowance(SharedBytes all, limits::Memory most) : all_(std::move(all)), most_(most) {}
    Allowance(const Allowance&) = delete;
    Allowance& operator=(const Allowance&) = delete;
    ~Allowance() { *all_ -= bytes_; }

    // With all that the query now holds. Throws a Failure past either limit.
    void hold(std::size_t bytes);

private:
    SharedBytes all_;
    limits::Memory most_;
    std::size_t bytes_ = 0;
};

}  // namespace tandem::query
