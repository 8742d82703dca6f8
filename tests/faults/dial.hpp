// A number that the driver sets and a preloaded library reads, in a file that an environment variable names.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

class Dial {
public:
    explicit Dial(const char* variable)
        : value_(static_cast<const volatile std::int64_t*>(::mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED,
                                                                  ::open(std::getenv(variable), O_RDONLY | O_CLOEXEC),
                                                                  0))) {}

    [[nodiscard]] std::int64_t value() const { return *value_; }

private:
    const volatile std::int64_t* value_;
};
