# What a packet costs an agent that has slept
