// Makes a cluster's keys: EC P-256, in PEM. Whatever the authority signs can join the cluster, so it signs boxes only.
#pragma once

#include <string>

#include "config/box_config.hpp"

namespace tandem {

struct Authority {
    std::string certificate;
    std::string private_key;
};

Authority make_authority();

// The certificate's common name is the box's name. Its alternative names are that name and the box's address.
// Its subject's serialNumber is the box's number, which unlike a name is never used again.
Keys issue_keys(const Authority& authority, const BoxAddress& box, BoxId number);

// Throws std::runtime_error unless the three parts belong together and to this box.
void check_keys(const Keys& keys, const BoxAddress& box);

// 256 bits from the operating system, in hexadecimal.
std::string make_token();

}  // namespace tandem
