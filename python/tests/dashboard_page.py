"""Steps that the tests of the dashboard share."""


def sign_in(page, server):
    page.goto(server.url)
    page.fill("#token", server.token)
    page.get_by_role("button", name="Sign in").click()
