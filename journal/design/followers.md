# Followers
